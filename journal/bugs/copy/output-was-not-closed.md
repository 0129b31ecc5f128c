# An error at the close of standard output was ignored

Found by a review by a model.

- **Symptom.** `seamfs copy FILE - > /dev/nst0` could exit with 0 without the last block on the tape.
- **Cause.** The tape driver writes that block and the file mark at the last `close`, which the process left to its exit.
- **Fix.** The copy closes the descriptor and checks the result, before it stores the manifest. Closing a duplicate would not flush.
- **Test.** `test_error_at_the_close_of_the_output_is_a_failure`, with an injected error and no tape drive.
