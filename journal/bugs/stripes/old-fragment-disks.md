# Old copies of disks with fragments

## Problem

Repair lists fragments. A stripe whose holders all run on blank disks or old copies has none, so its set counted as repaired
while reads failed. More than m blank disks were reported, but an old copy has the identity of the current disk.

## Options

| Option | Verdict |
|---|---|
| Check all references after more than m restarts | Exact, and names the files. But every power loss would cost a scan of 42 million references for each survey. |
| Use the groups' evidence of old disks | A disk may have no group with recent writes. Writers even prefer such disks. |
| The newest map revision that a disk has seen | It does not rise during steady writes. |
| A watermark for each disk and set, recorded by the manager | Chosen. It adds two log records for each member every 2 s, and no message. |

A disk whose watermark is below the recorded one does not raise it. Otherwise repair's own writes would make an old copy look current.

## What failed

- A process first raised its watermark at every start, in case fragments had arrived just before a crash. A blank or slightly
  old disk then overtook the real one, which looked old when it returned. At least 8 of 300 seeds never became healthy. The disk now
  stores whether it has had fragments since, and the manager ignores the watermark of a replaced disk.
- That flag was first stored as the group's metadata, which erased the table of corrupt fragments. An existing test failed.

## Limits

A rollback of all holders by less than 7 s is undetected, as for groups. The report says that stripes *may* be lost, and
names no file. After `accept-loss`, `seamfs holes` therefore reads every file that existed then.

## Seeds in which collection did not end

Eleven seeds of one sweep timed out, or ended with an unreferenced or incomplete stripe. The first guess was a livelock of the collector.

| Seeds | Cause | Change |
|---|---|---|
| 6 | Repair waited for a group's first write after a recovery without a disk, in some for 300 s, while the workload made thousands of stripes. The manager raised commit points without publishing them, so a write did not end the wait. | It publishes that write |
| 3 | The sweep needs longer than the checker's 15 s for a thousand stripes | The checker's timeout follows the stripe count |
| 1 | The loss was reported, but the checker did not expect an old image to refer to that stripe | It reads the images' references |
| 1 | 12009695 was still making progress when its trace was cut off | None |

Reading those traces also showed three ways to lose a crop report: a new coordinator, a truncate that outlasts the grace
time, and an index page that is not in memory. The first two are closed, and the third for extents of up to 32 KiB.
