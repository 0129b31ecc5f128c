#include "tools/copy/s3/s3_bucket.h"

#include <pugixml.hpp>

namespace seamfs::copy {
namespace {

// Returns the root element of the response, which `document` owns.
Result<pugi::xml_node> parse_response(const Result<S3Response>& response, const char* root_name,
                                      pugi::xml_document& document) {
  SEAMFS_RETURN_IF_ERROR(response);
  const bool is_valid = document.load_buffer(response->body.data(), response->body.size(),
                                             pugi::parse_default | pugi::parse_ws_pcdata_single);
  if (is_valid && !document.child(root_name).empty()) return document.child(root_name);
  return make_error(EIO, "the S3 server's response is not a {}", root_name);
}

Status get_status(const Result<S3Response>& response) {
  SEAMFS_RETURN_IF_ERROR(response);
  return {};
}

S3Request make_part_request(const S3Upload& upload, uint64_t index) {
  return {"PUT", upload.key, {{"partNumber", std::to_string(index + 1)}, {"uploadId", upload.id}}};
}

}  // namespace

Result<std::optional<S3Response>> S3Bucket::head_object(const std::string& key) {
  auto response = transport_.send({"HEAD", key});
  if (!response && response.error().code == ENOENT) return std::nullopt;
  return response;
}

Result<std::optional<std::string>> S3Bucket::get_object(const std::string& key) {
  auto response = transport_.send({"GET", key});
  if (!response && response.error().code == ENOENT) return std::nullopt;
  SEAMFS_RETURN_IF_ERROR(response);
  return std::move(response->body);
}

Status S3Bucket::read_range(const std::string& key, uint64_t offset, std::span<std::byte> output,
                            const std::string& etag) {
  S3Request request{.key = key, .output = output};
  request.headers.push_back(fmt::format("Range: bytes={}-{}", offset, offset + output.size() - 1));
  if (!etag.empty()) request.headers.push_back("If-Match: " + etag);
  return get_status(transport_.send(std::move(request)));
}

Status S3Bucket::put_object(const std::string& key, std::string_view bytes, RateLimiter* limiter) {
  return get_status(
      transport_.send({.method = "PUT", .key = key, .body = bytes, .limiter = limiter}));
}

Status S3Bucket::delete_object(const std::string& key) {
  const auto response = transport_.send({"DELETE", key});
  return !response && response.error().code == ENOENT ? Status{} : get_status(response);
}

Result<S3Listing> S3Bucket::list_objects(const std::string& prefix, bool stops_at_first) {
  S3Request request{.query = {{"delimiter", "/"}, {"list-type", "2"}, {"prefix", prefix}}};
  if (stops_at_first) request.query["max-keys"] = "1";
  S3Listing listing;
  while (true) {
    pugi::xml_document document;
    const auto page = parse_response(transport_.send(request), "ListBucketResult", document);
    SEAMFS_RETURN_IF_ERROR(page);
    for (const auto& [element, field, names] :
         {std::tuple{"Contents", "Key", &listing.object_names},
          {"CommonPrefixes", "Prefix", &listing.prefix_names}}) {
      for (const pugi::xml_node entry : page->children(element)) {
        const std::string key = entry.child_value(field);
        if (!key.starts_with(prefix)) continue;
        names->insert(key.substr(prefix.size(), key.find('/', prefix.size()) - prefix.size()));
      }
    }
    const bool has_names = !listing.object_names.empty() || !listing.prefix_names.empty();
    if (!page->child("IsTruncated").text().as_bool() || (stops_at_first && has_names)) {
      return listing;
    }
    request.query["continuation-token"] = page->child_value("NextContinuationToken");
    if (request.query["continuation-token"].empty()) {
      return make_error(EIO, "the S3 server's listing has no continuation token");
    }
  }
}

Result<std::vector<std::string>> S3Bucket::list_names(const std::string& prefix,
                                                      bool stops_at_first) {
  auto listing = list_objects(prefix, stops_at_first);
  SEAMFS_RETURN_IF_ERROR(listing);
  listing->object_names.merge(listing->prefix_names);
  return std::vector(listing->object_names.begin(), listing->object_names.end());
}

Result<S3Upload> S3Bucket::create_upload(const std::string& key) {
  pugi::xml_document document;
  const auto result = parse_response(transport_.send({"POST", key, {{"uploads", ""}}}),
                                     "InitiateMultipartUploadResult", document);
  SEAMFS_RETURN_IF_ERROR(result);
  return S3Upload{key, result->child_value("UploadId")};
}

Result<S3Part> S3Bucket::upload_part(const S3Upload& upload, uint64_t index, std::string_view bytes,
                                     RateLimiter* limiter, std::string md5) {
  S3Request request = make_part_request(upload, index);
  request.body = bytes;
  request.body_md5 = std::move(md5);
  request.limiter = limiter;
  const auto response = transport_.send(std::move(request));
  SEAMFS_RETURN_IF_ERROR(response);
  return S3Part{response->etag, bytes.size()};
}

Result<S3Part> S3Bucket::copy_part(const S3Upload& upload, uint64_t index, const std::string& key,
                                   ByteRange range, bool is_whole) {
  S3Request request = make_part_request(upload, index);
  request.headers.push_back(fmt::format("x-amz-copy-source: /{}/{}", get_name(),
                                        encode_uri(key, /*keeps_slashes=*/true)));
  if (!is_whole) {
    request.headers.push_back(
        fmt::format("x-amz-copy-source-range: bytes={}-{}", range.begin, range.end - 1));
  }
  pugi::xml_document document;
  const auto result =
      parse_response(transport_.send(std::move(request)), "CopyPartResult", document);
  SEAMFS_RETURN_IF_ERROR(result);
  return S3Part{result->child_value("ETag"), range.size()};
}

Result<S3Parts> S3Bucket::list_parts(const S3Upload& upload) {
  S3Request request{"GET", upload.key, {{"uploadId", upload.id}}};
  S3Parts parts;
  while (true) {
    pugi::xml_document document;
    const auto page = parse_response(transport_.send(request), "ListPartsResult", document);
    SEAMFS_RETURN_IF_ERROR(page);
    const size_t old_count = parts.size();
    for (const pugi::xml_node part : page->children("Part")) {
      parts[part.child("PartNumber").text().as_ullong() - 1] = {
          part.child_value("ETag"), part.child("Size").text().as_ullong()};
    }
    if (!page->child("IsTruncated").text().as_bool() || parts.size() == old_count) return parts;
    request.query["part-number-marker"] = page->child_value("NextPartNumberMarker");
  }
}

Status S3Bucket::complete_upload(const S3Upload& upload, const S3Parts& parts) {
  std::string body = "<CompleteMultipartUpload>";
  for (const auto& [index, part] : parts) {
    body += fmt::format("<Part><PartNumber>{}</PartNumber><ETag>{}</ETag></Part>", index + 1,
                        part.etag);
  }
  body += "</CompleteMultipartUpload>";
  pugi::xml_document document;
  SEAMFS_RETURN_IF_ERROR(
      parse_response(transport_.send({"POST", upload.key, {{"uploadId", upload.id}}, {}, body}),
                     "CompleteMultipartUploadResult", document));
  return {};
}

Status S3Bucket::abort_upload(const S3Upload& upload) {
  return get_status(transport_.send({"DELETE", upload.key, {{"uploadId", upload.id}}}));
}

}  // namespace seamfs::copy
