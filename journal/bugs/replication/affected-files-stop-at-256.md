# The list of affected files stopped at 256 and claimed to be complete

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** After the loss of three of six servers, 360 of 700 files were unreadable. `seamfs status` listed 256, with
  `has_more_affected_files` false.
- **Cause.** A repair names at most 256 files, and none whose stripes have lost all fragments. `holes` knew that, and `status` did not.
- **Fix.** `status` and `accept-loss --dry-run` call the list incomplete while any other file may have lost stripes.
- **Rejected.** Listing all such files, because the advice for a listed file is to repair or delete it.
- **Test.** `AffectedFilesTest` checks the rule. The tester's script checked the commands.
- **Cost.** After a loss that nobody can list, `status` searches the namespace for up to 2 s.
