#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "simulation/disk/simulated_disk.h"
#include "simulation/runtime/simulation.h"

namespace seamfs {

// Returns `size` pseudo-random bytes.
std::vector<std::byte> generate_bytes(uint64_t seed, size_t size);
// Returns a write of `bytes` at `offset`, which must not cross a chunk boundary.
Mutation make_write(GroupId group, InodeId inode, uint64_t offset,
                    std::span<const std::byte> bytes);
// Returns the bytes of the extents back to back.
std::vector<std::byte> concatenate_extents(const ChunkData& data);

// A LogStore on a simulated disk, with blocking wrappers that run the simulation.
struct SimulatedStore {
  explicit SimulatedStore(uint64_t seed = 1, const SimulatedDiskOptions& options = {})
      : simulation(seed), disk(seed, options) {}

  void crash();
  // Crashes the running store, if any, and starts opening a new one.
  void start_opening();
  // As start_opening(), and waits for the result.
  Status restart();
  // Returns false if the mutation does not become durable.
  [[nodiscard]] bool append_durably(Mutation mutation);
  Result<ChunkData> read_chunk(ChunkId chunk);
  // Runs a whole scrub.
  void run_scrub();

  simulation::Simulation simulation;
  SimulatedDisk disk;
  simulation::SimulatedNode* node = nullptr;
  std::unique_ptr<Store> store;
  std::optional<Status> open_status;
  std::vector<Error> failures;
  std::vector<ChunkId> corrupt_chunks;
};

}  // namespace seamfs
