# `..` of a directory that another node has moved

- **Found by** an independent tester of the clients, a model.
- **Symptom.** Another node moves a process's working directory. 15 s later, `../manifest` still names the old parent's file.
- **Cause.** The kernel resolves `..` from its dentries without a request. It moves the dentry only when the new path is looked up.
- **Fix.** The permission check before `..` sends GETATTR. If the parent has changed, the mount finds the new path and looks it up
  through its mount point before it replies.
- **Cost.** That one call lists each new ancestor.
- **Limits.** Cached attributes delay the change by up to 2 s. The mount's user must be able to search the new path.
- **Test.** `test_parent_of_an_open_directory_follows_a_remote_rename`.
