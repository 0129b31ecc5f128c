# A copy of 0.4.0 was refused from another mount

- **Found by** a tester (a model), in 2 of 2 runs. It was a regression of d7e80435.
- **Symptom.** 0.4.0 had copied a file from one mount. The same copy from another mount of that cluster failed with "which is a copy of".
- **Cause.** An identity in a mount now names the installation. Only the comparison for an unchanged path knew the earlier form.
- **Fix.** Both comparisons use `is_same_identity()`. The bytes decide if the recorded identity is not unique, as in 0.4.0.
- **Test.** `test_copy_that_a_release_made_through_another_mount`.
