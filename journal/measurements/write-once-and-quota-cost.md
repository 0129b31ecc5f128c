# The cost of write-once and a quota

Surveys of 1 GB with 20 writers and 2 readers, alternately in a plain directory and in a write-once one with a quota, on one cluster of six servers on tmpfs.
A development build at -O1 ran on four cores of a 32-vCPU machine whose load average was about 140, so the rates are noisy. 16 pairs followed one for warm-up.

| | GB/s of each run |
|---|---|
| Plain | 0.427, 0.572, 0.570, 0.684, 0.642, 0.543, 0.614, 0.648, 0.621, 0.571, 0.663, 0.646, 0.649, 0.631, 0.599, 0.663 |
| Write-once and quota | 0.608, 0.577, 0.590, 0.602, 0.605, 0.561, 0.509, 0.474, 0.679, 0.642, 0.568, 0.601, 0.543, 0.667, 0.570, 0.606 |

| Write-once and quota over plain | Geometric mean of the pairs, with its standard error | Ratio of the medians |
|---|---|---|
| Rate | 0.97 ± 0.04 | 0.95 |
| The servers' CPU time for each GB | 1.02 ± 0.03 | 1.03 |
| All CPU time for each GB | 1.02 ± 0.02 | 1.03 |

That neither shows nor excludes a loss of 3%. In a profile of the servers during one such survey of 2 GB, 48 of 15,140 samples, or 0.3%, were in the added
checks and measurements. `bench/protection_cost.py` now enables both, and should be run on an idle machine with a release build.
