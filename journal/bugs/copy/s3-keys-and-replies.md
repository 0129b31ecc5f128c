# Keys and replies of S3 that the copy did not expect

Found by a tester (a model). The tests are in `test_copy_s3_mock.py`, and no real S3 service was used.

| Symptom | Cause | Fix |
|---|---|---|
| Exit status 0 without `x/y` beside `x`, `a//b`, or `notes/` with data | The listing merged objects and prefixes, and dropped empty names | Each is a named failure. A final slash selects the prefix |
| `s3://B/a//b` returned `a/b` | The key was normalized as a path | Such a location is refused |
| A key with U+3000 or a backslash stopped its whole prefix | Every name was escaped, also one that another program wrote | The store remembers the unescaped keys of a listing |
| A slow completion was aborted after 120 s | `CURLOPT_LOW_SPEED_LIMIT` is a rate | A timeout since the last byte |
| Object Lock refused empty files | No `Content-MD5` without a body | Every upload has it |
| The endpoint of a `[services]` section was ignored | It was not parsed | It is used, and a missing section is an error |

A directory marker costs one `HEAD`. Probing for the unescaped key was rejected, because some servers take a backslash for a slash.
