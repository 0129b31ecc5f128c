#include "server/store/simulated_store.h"

#include <cstring>

namespace seamfs {

std::vector<std::byte> generate_bytes(uint64_t seed, size_t size) {
  std::mt19937_64 engine(seed);
  std::vector<std::byte> bytes(size);
  for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
    const uint64_t word = engine();
    std::memcpy(&bytes[offset], &word, std::min(sizeof(word), size - offset));
  }
  return bytes;
}

Mutation make_write(GroupId group, InodeId inode, uint64_t offset,
                    std::span<const std::byte> bytes) {
  Mutation mutation{.group = group,
                    .inode = inode,
                    .chunk_index = get_chunk_index(offset),
                    .extents = copy_to_extents(offset, bytes)};
  mutation.writers.assign(mutation.extents.size(), 1);
  return mutation;
}

std::vector<std::byte> concatenate_extents(const ChunkData& data) {
  std::vector<std::byte> bytes;
  for (const Extent& extent : data.extents) {
    bytes.insert(bytes.end(), extent.data.data(), extent.data.data() + extent.data.size());
  }
  return bytes;
}

void SimulatedStore::crash() {
  if (node != nullptr) std::exchange(node, nullptr)->crash();
  disk.crash();
  store.reset();
}

void SimulatedStore::start_opening() {
  crash();
  node = &simulation.add_node("server", Role::kServer);
  store = disk.create_store(node->get_runtime());
  open_status.reset();
  store->open({[this](const Error& error) { failures.push_back(error); },
               [this](ChunkId chunk) { corrupt_chunks.push_back(chunk); }},
              [this](Status status) { open_status = std::move(status); });
}

Status SimulatedStore::restart() {
  start_opening();
  SEAMFS_CHECK(simulation.run_until([this] { return open_status.has_value(); }));
  return *open_status;
}

bool SimulatedStore::append_durably(Mutation mutation) {
  auto is_durable = std::make_shared<bool>(false);
  store->append(std::move(mutation), [is_durable] { *is_durable = true; });
  return simulation.run_until([&] { return *is_durable; });
}

Result<ChunkData> SimulatedStore::read_chunk(ChunkId chunk) {
  std::optional<Result<ChunkData>> result;
  store->read(chunk, kWholeFile, [&](Result<ChunkData> data) { result = std::move(data); });
  SEAMFS_CHECK(simulation.run_until([&] { return result.has_value(); }));
  return *result;
}

void SimulatedStore::run_scrub() {
  store->start_scrub();
  SEAMFS_CHECK(simulation.run_until([this] { return !store->get_statistics().is_scrubbing; }));
}

}  // namespace seamfs
