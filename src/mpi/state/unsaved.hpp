// How much work a rank has done under each name that no save has, on whichever communicator.
#pragma once

#include "mpi/checkpoint/checkpoint_call.hpp"
#include "mpi/state/outlook.hpp"

namespace tidelock::mpi::state {

using checkpoint::Name;

struct Unsaved {
  Time age = 0s;
  bool is_saving = false;
  bool is_saving_any = false;
  Outlook outlook;
};

// The name's clock starts at the first look, unless it has been saved or restored. A save that
// finds no memory resets it too, or the next would follow at once.
Unsaved look_at_unsaved(const Name& name, std::int64_t step);
// The name's last save is that old, and no earlier one can still take effect.
void set_clock(const Name& name, Time age);
// Its task is over.
void note_last_step(const Name& name, std::int64_t step);

// The rest of an offered save, whose arrays were captured from `began` on. The stores finish it.
void go_on_saving(Comm& members, const Name& name, Time began,
                  std::unique_ptr<checkpoint::CheckpointCall> call);
// A rank keeps its part until every member has the result, since a new registrar would wait for it.
// All of `group` call this. It ends their saves of that name, or else of all.
void end_saves(const Group& group, const std::optional<Name>& name);

}  // namespace tidelock::mpi::state
