// The commands that change a job. They throw UserError, and return a line for the user.
#pragma once

#include "launch/tool/contact.hpp"

namespace tidelock::launch {

struct Fault {
  std::string kind;  // kill, pause or silence
  std::optional<Rank> rank;
  std::string machine;            // a name or a number, if no rank is given
  std::optional<double> seconds;  // 0 for ever
};

std::string stop_job(const Contact& contact);
// For a member of an ensemble.
std::string stop_member(const Contact& contact, const std::string& member);
std::string resume_member(const Contact& contact, const std::string& member);
std::string inject_fault(const Contact& contact, const Fault& fault);
// `host` is a machine's name or number.
std::string drain_machine(const Contact& contact, const std::string& host, bool undo);

}  // namespace tidelock::launch
