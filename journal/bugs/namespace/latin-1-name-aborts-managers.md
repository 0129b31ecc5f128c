# A name that is not UTF-8 aborted every manager

- **Found by** an independent tester, a model.
- **Symptom.** Any user's `stat` of the missing Latin-1 name `año` aborted all three managers, one after the other as the client retried.
- **Cause.** The `ENOENT` message formatted the name with libfmt's debug format. That reaches a copy of libfmt inside Debian's libspdlog,
  which asserts on the sequence. 49 lines used that format. Other errors and three log lines had names unescaped, so a name could forge
  a log line. `--json` replaced invalid bytes by U+FFFD, so two names printed alike and neither could be passed to `trash restore`.
  Python refused a node name from `os.fsdecode`.
- **Fix.** `shared/common/escape.cc` decodes UTF-8 itself, and names enter messages through `quote_bytes`. The log sink, the commands' error line
  and `seamfs_get_error_message` also escape whatever unprintable byte is left, which covers local paths and the text of libraries.
- **Options for JSON.**

  | Encoding of an invalid byte | Why, or why not |
  |---|---|
  | `\xHH` inside the string | Needs the backslash doubled, which changes names that 0.3.0 printed correctly |
  | A second field in Base64 | Needed beside every string, and a script that ignores it gets a wrong name |
  | U+DC00 plus the byte (chosen) | Valid names are unchanged, and `os.fsencode` inverts it. A parser that refuses unpaired surrogates refuses such a document |

- **Tests.** `test_arbitrary_names.py` sends seeded bytes through the mount, C, Python and the commands; its C and Python case was seen
  to fail on 0.3.0. `test_escaping.py` fails if the debug format or the replacing JSON handler returns. `EscapeTest` checks all 65,536 pairs of bytes.
- **Cost.** One more pass over each log line and error message. Not measured.
