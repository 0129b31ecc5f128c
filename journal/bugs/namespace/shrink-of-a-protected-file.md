# A shrink of a protected file returned 0 and did nothing

- **Found by** an independent tester of the clients, a model.
- **Symptom.** With four writers, a truncate of a protected file to a size below their last records succeeded. The file kept its size.
- **Cause.** The manager knows no sizes, so the client compares the new size with the current one, and sends a grow-only truncate if
  it is not lower. With more than three writers, the current size omits their unsaved writes.
- **Fix.** The client first has all writes beyond the new size saved.
- **Test.** `test_shrink_of_protected_file_is_refused_beside_writers`, and `ProtectedShrinkTest`, which holds the flushes. Both failed
  without the fix.
- **Cost.** A truncate of a protected file has the writers beyond the new size flush, and waits for space if their bytes are refused.
