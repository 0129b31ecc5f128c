# Bytes in a stdio buffer are not saved at exit

- **Found by** an independent tester of the clients, a model.
- **Symptom.** A program wrote through an `fopencookie` stream on `seamfs_pwrite` and returned from `main`. The file had 8,192 of 10,000
  bytes, the exit status was 0 and stderr was empty.
- **Cause.** glibc flushes the streams after all destructors, so after the library has disconnected, and discards the error.
- **Attempts.** The first three ran in the destructor of a small program without the library, on glibc 2.36.

  | Before the disconnect | Result |
  |---|---|
  | `fflush(NULL)` | The exit hangs while another thread waits in `fgets` |
  | The same on a thread, with a timeout | The exit hangs: that thread keeps the lock of the stream list, which `exit` needs |
  | `fcloseall()`, which takes no stream locks | A closed pipe on stdout kills the process before the disconnect. The stream's write could also wait without limit for an unavailable cluster |
  | Disconnect from the final flush, through a stream of the library | Not run. The static objects of the library and its dependencies are destroyed by then |

- **In 0.3.0** the library only reported such a write on stderr.

Fixed in 0.4.0 by the fourth attempt, which had been dismissed without a run: the client uses no static object with a destructor.
[The exit](../../decisions/process-exit-and-fork.md#late-flushes) has the design. The test is `test_exit_saves_the_bytes_of_an_unflushed_stream`.
