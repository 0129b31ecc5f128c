# Closing a Python client beside `io` wrappers

Version 0.3.0 promised that `Client.close()` flushes and closes the wrappers of its files, and that other threads' writes are saved or raise
`ValueError`. Five rounds of fixes had replaced the wrappers' `close` methods and spread six fields over `File`. Two faults remained: a call
that overlapped the close could lose its pending text, and a thread could see a wrapper as closed before it was saved.

## Can the search through the garbage collector go?

The plan was to delete it. It stays, because nothing else keeps the promise. An idle wrapper's bytes leave it only through a call of that
object. Its constructor calls `writable`, `seekable` and `tell` of the file without passing itself, it is in no Python frame at that time,
and the `io` types are immutable. So a file cannot get a reference to its wrapper.

| Option | Fault |
|---|---|
| Close only the files | The wrapper's bytes are lost |
| Leave wrapped files open in write-through mode, and let each wrapper flush when it is finalized | A program that closes its client and then reads the file, signals another node or calls `os._exit` misses bytes that 0.3.0 had saved. A thread that writes until `ValueError` never ends |
| Replace `io.BufferedWriter` by a subclass that registers itself | It changes every module of the program, and misses names that were imported earlier |
| Search, and control the wrappers only through `File.closed` (chosen) | |

The search now runs only for files whose `writable()` was called, so a program without wrappers is never searched or unfrozen.

## The protocol

Every call of a wrapper starts by reading `File.closed`. `Client.close()` first makes a `FileCloser` answer that, and only then searches, so a
wrapper that the search misses is empty and stays so.

| Caller of `closed` | Answer |
|---|---|
| A thread that holds no buffer's lock | It saves the wrappers itself, or waits for the thread that does, and gets true. It is at the start of a call, so it holds no text |
| The `write` of a binary buffer | False until that buffer is stopped. Only `truncate` holds the lock from a flush through a call of the file, so that call saves and stops |
| The `write` of a buffer below a text wrapper | False: the caller may hold text that earlier calls have accepted. It is true after 16 calls, which ends a thread that writes to the buffer directly |

No call tells when a thread has left a `TextIOWrapper`. So the file records the threads that have read `closed`, and its C handle and the session stay
until each of them has started another call or has ended. Their late writes to the file are synced at once. An idle thread of a pool therefore
keeps the session until the next `close()` or the exit. Text that a running call holds is not yet saved when another thread reads `closed` as true.

At interpreter exit the wrappers are flushed, and [closed after the last exit handler](../bugs/libraries/python-wrapper-open-at-finalization.md).
The other files stay open, and the library [ends the session](process-exit-and-fork.md#late-flushes).
The first version lost the writes of finalizers, because NumPy's `ctypes` attribute imports a module, which fails at that time.

## Cost

The package is about as long as before. The protocol is now in one module, `_wrappers.py`, and no method of a wrapper is replaced.
Time was not measured. An open file's `closed` still runs no bytecode, except at the first read of each thread.
