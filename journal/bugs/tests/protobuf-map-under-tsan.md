# A protobuf map on an arena crashed the servers under TSan

With the access tokens, `LeaseReport` got a `map` field. Under TSan, servers then ended without a log line or a report after the first change of a primary, and
`test_throttled_server_is_demoted_and_named` waited until its timeout. Builds without TSan were not affected.

The first guesses were the new event loop and SIGPIPE. gdb showed a segmentation fault in the destructor of the arena in `verify_slices`. The network threads block all signals, so TSan's handler never ran.

`map_field.h` of protobuf 3.21 adds two members to `MapFieldBase` if `__SANITIZE_THREAD__` is defined, and Debian's library is built without it. The library then takes the
arena pointer for the field's heap storage. That pointer is null outside an arena, which is why the maps of the status response work.

The field is now a repeated message with the same encoding.
