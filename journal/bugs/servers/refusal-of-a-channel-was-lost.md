# The refusal of a channel was lost

- **Found by** an independent reviewer, a model, who opened channels to a halting disk under ThreadSanitizer on two busy cores. 0.4.0 has the same code.
- **Symptom.** One of about 75,000 refused channels reported no close, so its user would have waited for a timeout.
- **Cause.** `Connection::request_open` queued the open command before it registered the channel. The loop could write the command and read the refusal in between, and it ignores commands for unknown channels.
  By the same order, an early answer could precede the start of the open timeout, which would then replace a working socket that stayed silent for 15 s. That was not observed.
- **Fix.** The command is queued last.
- **Test.** `ConnectionTest.RegistersAChannelBeforeItsOpenCommandCanBeWritten`, which failed without the fix. The same load then lost none of 250,000 refusals.
