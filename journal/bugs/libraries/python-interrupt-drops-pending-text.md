# Ctrl-C in a text write drops earlier text

Open, with no attempt.

- **Found by** an independent tester of the clients, a model.
- **Symptom.** After a `KeyboardInterrupt` in `io.TextIOWrapper.write`, lines that earlier calls had accepted are missing.
- **Cause.** The wrapper discards its pending text when the write below it raises. It does the same on `io.FileIO`.
- **Test.** `test_interrupted_text_write_keeps_earlier_text` is expected to fail.
