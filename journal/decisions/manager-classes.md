# One job for each class of servers and sessions

`ServerRegistry` had 1,042 lines in four files and `SessionTable` 768 in three. Every method could change every field, so the
counting of failure domains (L11) and the fence (L5) were hard to find, and the hold-down of a flapping target had no unit test.

| Option | Why, or why not |
|---|---|
| Keep each class as a facade over its parts | Callers stay unchanged, but each method is declared twice, and the trash still depends on everything about sessions |
| Give each part its own table of servers | Registration, failures and placement all change one stored record, which would then have three copies |
| One class with the records, and classes that decide and refer to it (chosen) | Dependencies point one way, and a caller names the part that it uses. The records' fields are public to those classes |

`ControlService` wires the [parts](../../docs/internals/control-plane.md) together. State that only one part uses moved into it: pins,
drained servers and declared files. No file exceeds about 250 lines.

The simulator's digests were equal before and after for 120 seeds of the default mode, 40 with `--racks` and 40 with `--mode beyond`.
