# A killed writer kept its rate

- **Found by** an independent tester, a model.
- **Symptom.** `seamfs clients` showed 2.4 MB/s for a writer 21 s after it was killed.
- **Cause.** The manager kept the last report of a session until the session ended.
- **Fix.** Rates and latencies cover 5 s, and expire 5 s after they arrive. The unsaved bytes stay, because they tell what the node may have lost.
- **Test.** `SessionTest.RatesOfSilentClientExpire`.
- **Cost.** One time for each session. A client that reaches the managers only through servers also shows no rates.
