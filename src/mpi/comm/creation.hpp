// What the constructors of communicators share. Each is one agreement, whose decision names the new
// context, so it succeeds at every survivor or at none.
#pragma once

#include "mpi/comm/comm.hpp"
#include "mpi/recovery/agreement.hpp"

namespace tidelock::mpi {

// The error for a decision that lacks some of `members`, if it does.
std::optional<Error> absence(const Ballot& decision, const Group& members);

// A round among `members`, or by default among everyone. Throws unless all of them took part.
Ballot agree_to_create(Comm& parent, Ballot ballot = {}, GroupPtr members = nullptr,
                       std::uint64_t series = kCreationSeries);

// A communicator with the parent's error handler.
CommPtr child_of(const Comm& parent, ContextId context, GroupPtr local, GroupPtr remote = nullptr);

// A nonblocking constructor. The program has the handle at once, and loses it if this fails.
class PendingCreation : public Agreement {
 public:
  explicit PendingCreation(Comm& parent);
  void on_free() override;

  const CommPtr child;  // starts with the parent's groups and no context
};

// Keeps the hints that Tidelock knows.
void apply_hints(Comm& comm, const Info& info);

}  // namespace tidelock::mpi
