#pragma once

#include "shared/protocol/network.h"

namespace seamfs {

// Fails with EACCES unless a peer with `role` may send `request`.
Status check_role(const wire::ManagerRequest& request, Role role);
// Sets the fields of the request's actor that its sender may not choose.
void authenticate_actor(wire::ManagerRequest& request, Role role, const PeerIdentity& peer);

// Fails with EROFS if `certificate` is read-only and `request` is a change, and with EACCES if
// `request` is the heartbeat of another server.
Status check_certificate(const wire::ManagerRequest& request, const CertificateInfo& certificate);

}  // namespace seamfs
