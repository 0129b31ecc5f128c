# OpenSSL was cleaned up before the last writes at exit

- **Found by** an independent tester of the clients, a model.
- **Symptom.** A program that used OpenSSL before `seamfs_connect` aborted in an exit handler that wrote a file.
- **Cause.** Only the first initialization of OpenSSL can turn off its cleanup.
- **Fix.** The library turns it off when it is loaded.
- **Test.** `test_exit_handler_can_write_in_a_program_that_uses_openssl`, which failed without the fix.
- **Cost.** OpenSSL's memory is not freed at exit. A program that uses OpenSSL before it loads the library with `dlopen` must
  still disconnect before it exits.

In the development of 0.4.0, Python stopped disconnecting at exit, although it has used OpenSSL before it loads the library. An independent tester, a model,
then saw about one exit in 12 crash on three busy cores: a handshake ran during or after `OPENSSL_cleanup`. The library now detects an earlier initialization, by
whether OpenSSL still accepts another allocator. It then registers an exit handler when it is loaded, which therefore runs before OpenSSL's, disconnects the clients
and joins their threads. Later calls fail with `ESHUTDOWN`. `OPENSSL_atexit` would be too late, because OpenSSL counts as stopped by then.
`test_exit_disconnects_before_the_cleanup_of_openssl` failed without the fix.
