# The slowest requests

## Demotion
