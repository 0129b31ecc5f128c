#include "tools/copy/transfer/stream_copier.h"

#include <sys/stat.h>
#include <unistd.h>

#include <deque>
#include <future>

#include "tools/copy/stores/manifest_directory.h"
#include "tools/copy/transfer/source.h"

namespace seamfs::copy {
namespace {

Status make_output_error() {
  const int code = errno;
  return make_error(code, "cannot write the output: {}", std::generic_category().message(code));
}

Status make_changed_source_error() {
  return make_error(EAGAIN, "it has changed during the copy, so the output is not usable");
}

class StreamCopier {
 public:
  StreamCopier(SourceFile& source, int descriptor, const ManifestDirectory* directory,
               Context& context)
      : source_(source), descriptor_(descriptor), directory_(directory), context_(context) {}

  Status run(std::string origin) {
    SEAMFS_RETURN_IF_ERROR(source_.save_writes());
    const auto data = source_.list_changes(kWholeFile, "", kSegmentBytes);
    SEAMFS_RETURN_IF_ERROR(data);
    const auto status = source_.get_status();
    SEAMFS_RETURN_IF_ERROR(status);
    manifest_ = {.state = Manifest::State::kComplete,
                 .attributes = status->attributes,
                 .origin = std::move(origin),
                 .source_identity = source_.get_identity(),
                 .copy_identity = "stream"};
    if (directory_ != nullptr) SEAMFS_RETURN_IF_ERROR(directory_->set_access(status->attributes));
    SEAMFS_RETURN_IF_ERROR(write_pieces());
    // Pipes and most tape drives have no fsync.
    if (fsync(descriptor_) != 0 && errno != EINVAL && errno != EROFS) return make_output_error();
    // A tape drive writes its last block and the file mark at the close.
    if (close(descriptor_) != 0) return make_output_error();

    const auto changes = source_.list_changes(kWholeFile, data->token, kSegmentBytes);
    SEAMFS_RETURN_IF_ERROR(changes);
    const auto last_status = source_.get_status();
    SEAMFS_RETURN_IF_ERROR(last_status);
    const uint64_t size = manifest_.attributes.size;
    if (last_status->attributes.size != size) return make_changed_source_error();
    const bool has_stayed_sealed =
        status->attributes.is_sealed && last_status->stamp == status->stamp;
    if (!has_stayed_sealed) SEAMFS_RETURN_IF_ERROR(compare_pieces(*changes));
    manifest_.is_salvaged = source_.list_damage().has_value();
    manifest_.attributes.is_sealed &= !manifest_.is_salvaged;
    return directory_ != nullptr ? directory_->save_manifest(manifest_) : Status{};
  }

 private:
  struct Read {
    BufferPool::Lease buffer;
    std::future<Result<Piece>> piece;  // Its destructor waits for the read.
  };

  Status write_pieces() {
    const ByteRange file{0, manifest_.attributes.size};
    PendingBytes pending(context_.progress, file.size());
    std::deque<Read> reads;
    for (uint64_t offset = 0; offset < file.end || !reads.empty(); reads.pop_front()) {
      for (; offset < file.end && reads.size() < context_.options.job_count;
           offset += kPieceBytes) {
        BufferPool::Lease buffer = context_.buffers.acquire();
        Piece piece{get_unit_range(offset, kPieceBytes).intersect(file), buffer.get()};
        auto read = [this, piece]() mutable -> Result<Piece> {
          SEAMFS_RETURN_IF_ERROR(source_.read(piece));
          return piece;
        };
        reads.push_back({std::move(buffer), std::async(std::launch::async, read)});
      }
      const Result<Piece> piece = reads.front().piece.get();
      SEAMFS_RETURN_IF_ERROR(piece);
      SEAMFS_RETURN_IF_ERROR(record_piece(*piece));
      SEAMFS_RETURN_IF_ERROR(write_piece(*piece));
      pending.subtract(piece->range.size());
    }
    return {};
  }

  // Servers also give new versions to the bytes that they convert to stripes or repair.
  Status compare_pieces(ChangeList changes) {
    const ByteRange file{0, manifest_.attributes.size};
    changes.ranges.insert(file.intersect({changes.removed_offset, kMaxFileBytes}));
    for (const ByteRange part : list_units(changes.ranges, kPieceBytes, file)) {
      const BufferPool::Lease buffer = context_.buffers.acquire();
      Piece piece{get_unit_range(part.begin, kPieceBytes).intersect(file), buffer.get()};
      SEAMFS_RETURN_IF_ERROR(source_.read(piece));
      if (Contents::from_piece(piece).compute_digest() !=
          piece_digests_[part.begin / kPieceBytes]) {
        return make_changed_source_error();
      }
    }
    return {};
  }

  Status record_piece(const Piece& piece) {
    const Contents contents = Contents::from_piece(piece);
    piece_digests_.push_back(contents.compute_digest());
    if (directory_ == nullptr) {
      if (piece.written.contains(piece.range)) return {};
      return make_error(ENODATA,
                        "it has a hole at offset={}, which would become zeros; pass --manifest-for "
                        "to record the holes",
                        piece.written.list_gaps(piece.range).front().begin);
    }
    contents_.replace(piece.range, contents);
    const ByteRange segment = get_unit_range(piece.range.begin, kSegmentBytes);
    if (piece.range.end < std::min(segment.end, manifest_.attributes.size)) return {};
    if (contents_.written.empty()) return {};
    manifest_.segment_digests[segment.begin] = contents_.compute_digest();
    return directory_->save_record(segment.begin, {std::exchange(contents_, {}), piece.range.end});
  }

  Status write_piece(const Piece& piece) {
    for (ByteRange part : list_units(RangeSet(piece.range), kBlockBytes, piece.range)) {
      context_.limiter.wait_for_bytes(part.size());
      while (!part.empty()) {
        const ssize_t length = write(descriptor_, piece.get_bytes(part).data(), part.size());
        if (length < 0 && errno != EINTR) return make_output_error();
        part.begin += std::max<ssize_t>(length, 0);
      }
    }
    context_.progress.read_bytes += piece.range.size();
    context_.progress.sent_bytes += piece.range.size();
    return {};
  }

  SourceFile& source_;
  int descriptor_;
  const ManifestDirectory* directory_;
  Context& context_;
  Manifest manifest_;
  std::vector<uint64_t> piece_digests_;
  Contents contents_;  // Of the current segment.
};

}  // namespace

Status stream_file(const Location& source, int descriptor,
                   const std::optional<Location>& future_file, Context& context) {
  std::optional<ManifestDirectory> directory;
  if (future_file) {
    const auto manifest = directory.emplace(*future_file).load_manifest();
    SEAMFS_RETURN_IF_ERROR(manifest);
    if (*manifest) {
      return make_error(EEXIST, "refusing to overwrite the manifest in {}",
                        directory->get_location().quote());
    }
  }
  const auto file = open_source(source, /*needs_manifest=*/false, context);
  SEAMFS_RETURN_IF_ERROR(file);
  StreamCopier copier(**file, descriptor, directory ? &*directory : nullptr, context);
  SEAMFS_RETURN_IF_ERROR(copier.run(source.store->get_origin(source.path)));
  ++context.progress.file_count;
  return {};
}

}  // namespace seamfs::copy
