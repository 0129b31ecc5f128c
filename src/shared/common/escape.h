#pragma once

#include <string>
#include <string_view>

// File names, link targets, node names and metadata keys are arbitrary bytes. They enter messages
// only through quote_bytes(). The debug format of libfmt aborts on some invalid UTF-8.
namespace seamfs {

// Returns printable UTF-8 from which `bytes` can be recovered. Printable characters are unchanged.
// The escapes are \\, \", \n, \r, \t, and \xHH for each other byte.
std::string escape_bytes(std::string_view bytes);

// Returns escape_bytes(bytes) in double quotes.
std::string quote_bytes(std::string_view bytes);

// As escape_bytes(), but keeps backslashes and quotes. For a whole message, which may contain
// quoted names beside the text of a library or a peer.
std::string escape_message(std::string_view message);

// Returns a JSON string. A byte outside valid UTF-8 becomes U+DC00 plus its value, as in Python's
// os.fsdecode().
std::string quote_json_bytes(std::string_view bytes);

}  // namespace seamfs
