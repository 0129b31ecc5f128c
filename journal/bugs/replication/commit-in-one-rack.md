# fsync succeeded with both copies in one rack

- **Found by** a tester, a model, from reading the code and then on real processes.
- **Symptom.** Three racks had two servers each. A primary was drained while the other two racks were down. Its group then committed on
  the two servers of its rack, and the loss of that rack lost the record, although all other disks returned.
- **Cause.** Placement kept the assigned targets in different failure domains, but a leaving member is not assigned, and its
  replacement may share its domain. The in-sync set, the bypass of a slow member and the search for a stalled group's partner counted
  servers. So did `is_fully_replicated`, on which a former holder deletes its copy. The simulator had one server per domain.
- **Fix.** `can_commit_on` is the one test for a set of members. The primary requests, the manager accepts and the commit tracker
  commits only on sets that pass it. A stalled group's partner is in another domain than its primary. A leaving member stays if the
  group would otherwise span fewer domains. `is_fully_replicated` counts domains.
- **Options.** A check at the manager alone was not enough in either direction. A change of labels can put a stored set into one rack,
  and its members must still hand the group to the newest copy. So handovers count servers, and the tracker refuses the commit.
- **Left as it is.** The witnesses of a recovery (R4) are servers. They guard against an old disk, which the fault model allows on one
  server at a time, and counting domains would stop groups that can recover. The witnesses of a revision (M7) are servers too, since
  a recovery without two servers already counts as inexact.
- **Cost.** A group waits while only one rack runs, for reads too. A cluster whose servers all have one label does not serve.
- **Tests.** `FailureDomainTest`. `seamfs_simulator --racks` stops racks during drains, checks every in-sync set, and finds a failing
  seed without `R1.domains`. With it, 1,700 seeds with racks passed, and 500 more with `--mode beyond`.

## Two spellings of one label

Labels were compared as bytes, so a no-break space or a decomposed accent made two racks of one. Allowing only ASCII would have refused
valid configurations, and dropping the other characters would have merged different racks. ICU's test for confusable strings also
equates `rack-1` and `rack-l`. The manager therefore compares labels after utf8proc's compatibility decomposition and case folding, and
stores one spelling in the map, so that every other comparison stays one of bytes. `seamfs init` refuses two spellings. Letters of
different scripts that look alike, such as Latin and Cyrillic `a`, still differed, as a review by a model noted. The key now maps the 29 Cyrillic and Greek letters that resemble a Latin one
(`CyrillicAndGreekHomoglyphsHaveTheLatinKey`). So `rack-α` and `rack-a` are one domain, and other scripts still differ.
