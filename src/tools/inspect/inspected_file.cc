#include "tools/inspect/inspected_file.h"

#include <fcntl.h>

#include "client/api/open_path.h"
#include "shared/protocol/conversions.h"

namespace seamfs {

void InspectionArguments::add_to_command(CLI::App& command) {
  command.add_option("CLUSTER_FILE", cluster_file, "The cluster's client.toml")->required();
  command.add_option("PATH", path, "A file, relative to the root of the file system")->required();
  command.add_flag("--json", is_json, "Print JSON");
}

Result<InspectedFile> InspectedFile::open(const InspectionArguments& arguments,
                                          bool reads_saved_sizes) {
  auto config = load_client_config(arguments.cluster_file);
  SEAMFS_RETURN_IF_ERROR(config);
  config->client.reads_saved_sizes = reads_saved_sizes;
  auto client = BlockingClient::connect(*config);
  SEAMFS_RETURN_IF_ERROR(client);
  const auto handle = open_path(**client, arguments.path, O_RDONLY, 0);
  SEAMFS_RETURN_IF_ERROR(handle);
  const auto attributes = (*client)->call(&Client::get_file_attributes, *handle);
  SEAMFS_RETURN_IF_ERROR(attributes);
  return InspectedFile{std::move(*client),
                       *handle,
                       attributes->size,
                       attributes->has_accepted_loss,
                       get_file_layout(attributes->inode),
                       attributes->inode};
}

Status InspectedFile::visit_extents(ByteRange range,
                                    const std::function<Status(const ExtentPage&)>& visit,
                                    bool ignores_writers) const {
  const auto list = ignores_writers ? &Client::list_written_ranges : &Client::list_extents;
  while (!range.empty()) {
    const auto listing = client->call(list, handle, range, false);
    SEAMFS_RETURN_IF_ERROR(listing);
    SEAMFS_RETURN_IF_ERROR(visit(listing->entries));
    range.begin = listing->listed_end;
  }
  return {};
}

Result<uint64_t> InspectedFile::count_saved_bytes(ByteRange range, bool is_coherent) const {
  uint64_t byte_count = 0;
  while (!range.empty()) {
    const auto listing = client->call(&Client::list_written_ranges, handle, range, is_coherent);
    SEAMFS_RETURN_IF_ERROR(listing);
    for (const auto& entry : listing->entries) byte_count += decode_range(entry.range()).size();
    range.begin = listing->listed_end;
  }
  return byte_count;
}

}  // namespace seamfs
