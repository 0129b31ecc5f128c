#pragma once

namespace seamfs::simulation {

// While rule C2 is disabled, the clients of this thread have the fault that it rules out: like a
// page cache, they fill the rest of a dirty page with zeros, up to their local file size.
void install_page_padding_fault();

}  // namespace seamfs::simulation
