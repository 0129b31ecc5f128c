# Noise demoted half of the servers

- **Found by** a fault test on 44 noisy machines, of which up to 21 were demoted at once, some at 40 to 60 ms and before any load.
- **Causes.** A mean delay of 30 ms over 3 s sufficed if the write rate was below its peak, which holds for every idle server. The only bound was half of the servers.
  And each successor was judged while it took over.
- **Fix.** The rules below 100 ms need load, and a lag must last 5 s. An eighth of the servers are demoted at most, one in 10 s, unless they stop commits.
  [The decision](../../decisions/slowest-requests.md#demotion) has the numbers.
- **Cost.** A mildly slow link is demoted later. While the limit is reached, a stalled primary is replaced after 1.1 s instead of 0.5.
- **Tests.** `NoisyHostsTest`, `StallsOfManyServersDemoteTwoAndASlowServerIsDemotedToo`, `SuccessorThatIsLateAfterItsTakeoverKeepsItsGroups`.
