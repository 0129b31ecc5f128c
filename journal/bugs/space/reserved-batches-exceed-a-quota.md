# The long batches of a reserved file exceed its quota

- **Found by** an independent tester of the client, a model.
- **Symptom.** A writer that continued beyond its reservation exceeded the quota by 1.3 to 2.4 s of writes. About a second is promised.
- **Cause.** A reserved file's batches were extended until the manager ended the reservation, which it does only after the bytes beyond it are saved.
- **Fix.** No file under a quota gets extended batches. One writer cannot know when all writers together will have used up a reservation.
- **Cost.** A slow survey under a quota flushes as often as in 0.4.0, even with a reservation. The manager could predict the reservation's end, which needs a new field in the protocol.
- **Test.** `WriterBeyondItsReservationIsRefusedInAboutASecond` allows 1.1 s. Its worst case was 1.34 s, and is now 1.07 s, exactly as without extensions.
