# Status named a slow link only about half of the time

- **Found by** a change of message timing, after which both `Send3Stripes` cases of `SlowResourceTest` failed.
- **Symptom.** A link with a third of its rate gets less load and needs no demotion, but `seamfs status` must name it (P10). Over seeds 1 to 8,
  that held in 7 of 16 runs, and in 10 of 16 with the new messages left out. Seed 1 had passed by chance.
- **Cause.** The note needed 1.5 times the median delay. In 12 runs the slow target had 1.28 to 1.74 times, and no healthy one more than 1.14.
- **Fix.** The note needs 1.25 times. It now appears in 15 of the 16 runs. Demotion is unchanged.
- **Cost.** A busy cluster may show the note more often. That was not measured.

A tester, a model, then measured that cost. Status was sampled each second on eight healthy simulated servers with inline batches, in two layouts and at two loads.
The slow link was tried in 16 runs.

| The note needs | Samples that name a healthy server, of 160 | Runs that name the slow link |
|---|---|---|
| 1.5 times the median | 32 | Not repeated |
| 1.25 times | 83 | 14 |
| 1.5 times, or 1.25 times also in a mean over 15 s (chosen) | 34 | 14 |

A lower write rate does not tell the two apart: the slow link had 0.94 to 1.00 times the median rate, and healthy servers 0.80 to 1.50.
`BriefDelaysOfHealthyServersAreRarelyNamedInNote` compares the last two rows, with `P10.note`.
