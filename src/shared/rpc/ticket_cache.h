#pragma once

#include <map>
#include <mutex>

#include "shared/rpc/openssl_support.h"

namespace seamfs::rpc {

// The newest TLS ticket from each peer, with which the next handshake skips both signatures and
// their verification. Thread-safe.
class TicketCache {
 public:
  struct Offer {
    OpensslPointer<SSL_SESSION> ticket;  // May be null.
    uint64_t generation = 0;
  };

  // Returns a copy, because libssl changes the ticket that it uses.
  Offer make_offer(const std::string& address);
  // Ignores `ticket` if clear() was called since the offer with `generation`. Null erases the old
  // one.
  void store_ticket(const std::string& address, OpensslPointer<SSL_SESSION> ticket,
                    uint64_t generation);
  void clear();

 private:
  std::mutex mutex_;
  std::map<std::string, OpensslPointer<SSL_SESSION>> tickets_;  // By HOST:PORT.
  uint64_t generation_ = 0;
};

}  // namespace seamfs::rpc
