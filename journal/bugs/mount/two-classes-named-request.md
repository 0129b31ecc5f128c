# Two classes were named seamfs::Request

- **Found by** building 0.1.0 at `-O0` to write its stored clusters. The leading manager crashed at its first request.
- **Cause.** The mount and the manager each defined `seamfs::Request`, and one program links both. The linker kept one of the two implicit
  destructors. Optimized builds ran, presumably because most calls were inlined, but both libraries of 0.4.0 still had the weak symbol.
- **Fix.** The mount's class is in an inline namespace. A scan of `src/` found no other class with two definitions in one namespace.
- **Limit.** No test detects another such pair.
