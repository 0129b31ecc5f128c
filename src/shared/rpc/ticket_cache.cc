#include "shared/rpc/ticket_cache.h"

namespace seamfs::rpc {

TicketCache::Offer TicketCache::make_offer(const std::string& address) {
  const ForkGuard fork_guard;
  const std::lock_guard lock(mutex_);
  const OpensslPointer<SSL_SESSION>& ticket = tickets_[address];
  return {OpensslPointer<SSL_SESSION>(ticket ? SSL_SESSION_dup(ticket.get()) : nullptr),
          generation_};
}

void TicketCache::store_ticket(const std::string& address, OpensslPointer<SSL_SESSION> ticket,
                               uint64_t generation) {
  const std::lock_guard lock(mutex_);
  if (generation == generation_) tickets_[address].swap(ticket);
}

void TicketCache::clear() {
  decltype(tickets_) old_tickets;  // Freed after the lock is released.
  const std::lock_guard lock(mutex_);
  old_tickets.swap(tickets_);
  ++generation_;
}

}  // namespace seamfs::rpc
