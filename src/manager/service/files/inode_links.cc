#include "manager/service/files/inode_links.h"

#include <algorithm>

namespace seamfs {
namespace {

auto find_other_link(const metadata::InodeRecord& record, InodeId directory,
                     const std::string& name) {
  return std::ranges::find_if(record.other_links(), [&](const InodeLink& link) {
    return link.directory() == directory && link.name() == name;
  });
}

void set_first_link(metadata::InodeRecord& record, const InodeLink& link) {
  record.set_directory(link.directory());
  record.set_name(link.name());
  record.set_link_time_ns(link.link_time_ns());
}

}  // namespace

std::vector<InodeLink> list_links(const metadata::InodeRecord& record) {
  std::vector<InodeLink> links;
  if (record.name().empty()) return links;
  InodeLink& first = links.emplace_back();
  first.set_directory(record.directory());
  first.set_name(record.name());
  first.set_link_time_ns(record.link_time_ns());
  links.insert(links.end(), record.other_links().begin(), record.other_links().end());
  return links;
}

bool has_link(const metadata::InodeRecord& record, InodeId directory, const std::string& name) {
  return record.name().empty() || (record.directory() == directory && record.name() == name) ||
         find_other_link(record, directory, name) != record.other_links().end();
}

int64_t get_link_time_ns(const metadata::InodeRecord& record, InodeId directory,
                         const std::string& name) {
  const auto link = find_other_link(record, directory, name);
  return link != record.other_links().end() ? link->link_time_ns() : record.link_time_ns();
}

Status check_link_capacity(const metadata::InodeRecord& record, const std::string& name,
                           const std::string& replaced_name) {
  const int link_count = record.other_links_size() + (replaced_name.empty() ? 2 : 1);
  size_t byte_count = record.name().size() + name.size();
  for (const InodeLink& link : record.other_links()) byte_count += link.name().size();
  if (link_count <= kMaxLinkCount && byte_count <= kMaxLinkNameBytes + replaced_name.size()) {
    return {};
  }
  return make_error(EMLINK, "inode={} would have {} names of {} bytes, the limits are {} and {}",
                    record.inode().id(), link_count, byte_count - replaced_name.size(),
                    kMaxLinkCount, kMaxLinkNameBytes);
}

Status check_further_link(const metadata::InodeRecord& record, const std::string& name) {
  if (!record.name().empty()) return check_link_capacity(record, name);
  return make_error(ESTALE, "inode={} needs a lookup, which records its name", record.inode().id());
}

void add_link(metadata::InodeRecord& record, InodeId directory, const std::string& name) {
  InodeLink link;
  link.set_directory(directory);
  link.set_name(name);
  // A time of 0 in the first link stands for the change time, and needs no space.
  if (record.name().empty()) return set_first_link(record, link);
  link.set_link_time_ns(record.inode().change_time_ns());
  *record.add_other_links() = std::move(link);
}

void remove_link(metadata::InodeRecord& record, InodeId directory, const std::string& name) {
  if (record.other_links().empty()) return record.clear_name();
  auto link = find_other_link(record, directory, name);
  if (link == record.other_links().end()) {
    link = record.other_links().begin();
    set_first_link(record, *link);
  }
  record.mutable_other_links()->erase(link);
}

}  // namespace seamfs
