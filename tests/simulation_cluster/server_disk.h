#pragma once

#include <memory>

#include "simulation_runtime/simulation.h"
#include "store/store.h"

namespace seamfs::simulation {

struct DiskOptions {};

class ServerDisk;

}  // namespace seamfs::simulation
