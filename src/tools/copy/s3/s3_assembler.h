#pragma once

#include "tools/copy/s3/s3_bucket.h"

namespace seamfs::copy {

// Returns the limit of S3, or in tests a lower one from SEAMFS_MAX_S3_PART_COUNT.
uint64_t get_max_part_count();

// Where the bytes of an object's pieces are.
struct AssemblyPlan {
  enum class Source : uint8_t { kZeros, kStagedObject, kOldObject, kUploadedPart };
  struct Entry {
    Source source = Source::kZeros;
    uint64_t digest = 0;  // For kStagedObject.
  };

  std::string key;
  uint64_t size = 0;
  std::vector<Entry> pieces;
  std::string staging_prefix;
  std::string old_etag;
  uint64_t old_size = 0;
  std::string upload_id;  // Of the upload that has `uploaded_parts`, or empty.
  S3Parts uploaded_parts;
};

// The name depends on the bytes, so a staged piece is never overwritten by another.
std::string make_staged_key(const std::string& staging_prefix, ByteRange piece, uint64_t digest);

// Creates or replaces the object by copies within the server. Temporary objects have the staging
// prefix.
Status assemble_object(S3Bucket& bucket, const AssemblyPlan& plan);

}  // namespace seamfs::copy
