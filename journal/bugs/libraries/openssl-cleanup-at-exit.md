# OpenSSL was cleaned up before the last writes at exit

- **Found by** an independent tester of the clients, a model.
- **Symptom.** A program that used OpenSSL before `seamfs_connect` aborted in an exit handler that wrote a file.
- **Cause.** Only the first initialization of OpenSSL can turn off its cleanup.
- **Fix.** The library turns it off when it is loaded.
- **Test.** `test_exit_handler_can_write_in_a_program_that_uses_openssl`, which failed without the fix.
- **Cost.** OpenSSL's memory is not freed at exit. A program that uses OpenSSL before it loads the library with `dlopen` must
  still disconnect before it exits.
