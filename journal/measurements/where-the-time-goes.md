# Where the time of the 2 TB survey goes

## Questions that one machine cannot answer

1. With 400 unpaced writers and 40 readers, how far is the 2 TB survey from the limit of the links, and what do the machines do meanwhile?
2. What do two lost servers of one index group cost in mid-run, on servers that end 85% full?

The smallest cluster: 2.6 TB need 128 servers with 25 GB each.
