# `..` of a directory that another node has moved

- **Found by** an independent tester of the clients, a model.
- **Symptom.** Another node moves a process's working directory. 15 s later, `../manifest` still names the old parent's file.
- **Cause.** The kernel resolves `..` from its dentries without a request. It moves the dentry only when the new path is looked up.
- **Status.** Open.
- **Test.** `test_parent_of_an_open_directory_follows_a_remote_rename` is expected to fail.
