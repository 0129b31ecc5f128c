# A missing stripe kept its file's other stripes from being collected

- **Found by** seed 2743 of the simulator beyond the fault model, one of 2,000.
- **Symptom.** An overwritten stripe stayed for good in a file that referred to lost stripes.
- **Cause.** A primary tells the collector to keep a file's stripes while it has any finding, because a backup may have references that
  it lacks. A reference without fragments is a finding too, although the replicas are equal, and no scrub ends it.
- **Fix.** Findings have a kind, and only differences between replicas retain stripes.
- **Test.** `ScrubReportsAReferenceWhoseStripeHasNoFragment`.
