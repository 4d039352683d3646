// What ranks ask about names. A call waits for the placement or the file that it needs.
#include "protocol/mirror/mirrors.hpp"

#include "protocol/disk/contents.hpp"
#include "protocol/queue/checkpoint_names.hpp"

namespace tidelock::protocol::mirror {

using Fate = Placement::Fate;
using wire::MirrorOutcome;
using wire::MirrorTask;
using wire::MirrorUse;

bool Mirrors::call(const wire::Record& record) {
  const auto asked = record.as<wire::MirrorCall>();
  if (!asked || !asked->is_sound()) return false;
  const Rank rank = record.header.source;
  used_by_.try_emplace(rank);
  std::erase_if(calls_,
                [&](const Call& old) { return old.rank == rank && old.asked.call == asked->call; });
  Call call{rank, *asked};
  if (!serve(call)) calls_.push_back(call);
  have_wishes_changed_ |= call.wish.has_value();
  return true;
}

void Mirrors::serve_calls() {
  std::erase_if(calls_, [this](Call& call) { return serve(call); });
  have_wishes_changed_ = true;
}

// Returns whether the call is over.
bool Mirrors::serve(Call& call) {
  const std::string name(call.asked.name.text());
  const MirrorTask task = call.asked.task;
  Window* window = find(name);
  const bool exists = window != nullptr && window->placement.fate != Fate::kDropped;
  const Version next = (window != nullptr ? window->placement.version : 0) + 1;
  call.wish.reset();
  if (task == MirrorTask::kPeek) {
    answer(call, exists ? MirrorOutcome::kDone : MirrorOutcome::kMissing,
           window != nullptr ? wire::kFirstMirror + window->id : 0);
  } else if (task == MirrorTask::kLookUp && exists) {
    answer(call, MirrorOutcome::kDone);
  } else if (task == MirrorTask::kDrop && window != nullptr) {
    if (!exists || call.dropped.value_or(window->id) != window->id) {
      const Window& dropped = call.dropped ? windows_[*call.dropped] : *window;
      if (!await_fence(dropped)) return false;
      answer(call, MirrorOutcome::kDone);
      return true;
    }
    if (MirrorUse{window->placement.use} == MirrorUse::kQueue && window->is_held() &&
        call.asked.closed != wire::kFirstMirror + window->id) {
      answer(call, MirrorOutcome::kOtherUse);
      return true;
    }
    call.dropped = window->id;
    if (drop_on_disk(call, window)) call.wish = {name, next, Fate::kDropped};
    return false;
  } else if (task == MirrorTask::kListTasks && exists) {
    list_tasks(call, MirrorUse{window->placement.use});
  } else if (exists && window->placement.fate == Fate::kUnreadable && task <= MirrorTask::kFind &&
             call.asked.accepts(MirrorUse{window->placement.use})) {
    call.wish = {name, next, Fate::kRead, window->placement.use};  // the trouble may have passed
    return false;
  } else if (exists) {
    open(call, *window);
  } else if (task == MirrorTask::kAwait) {
    return false;
  } else if (window == nullptr && host_.has_folder() && !stored_) {
    list_folder();
    return false;
  } else {
    return serve_unplaced(call, next);
  }
  return true;
}

// Only a name's first window in a job can come from the folder.
bool Mirrors::serve_unplaced(Call& call, Version next) {
  const std::string name(call.asked.name.text());
  const bool is_stored = next == 1 && stored_ && stored_->contains(name);
  const MirrorUse use = is_stored ? *stored_->at(name).id.use : call.asked.use;
  if (!is_stored && call.asked.task != MirrorTask::kOpen) {
    answer(call, MirrorOutcome::kMissing);
  } else if (call.asked.task == MirrorTask::kDrop) {
    if (drop_on_disk(call, nullptr)) call.wish = {name, next, Fate::kDropped};
    return false;
  } else if (call.asked.task == MirrorTask::kLookUp) {
    answer(call, MirrorOutcome::kDone);
  } else if (call.asked.task == MirrorTask::kListTasks) {
    list_tasks(call, use);
  } else if (!call.asked.accepts(use)) {
    answer(call, MirrorOutcome::kOtherUse);
  } else {
    call.wish = {name, next, is_stored ? Fate::kRead : Fate::kHeld, static_cast<std::uint8_t>(use)};
  }
  return !call.wish;
}

void Mirrors::open(const Call& call, Window& window) {
  if (!window.is_held()) return answer(call, MirrorOutcome::kLost);
  if (!call.asked.accepts(MirrorUse{window.placement.use}))
    return answer(call, MirrorOutcome::kOtherUse);
  if (!window.sender) {
    window.sender = std::make_unique<Sender>(host_, static_cast<Post&>(*this), window.id);
    window.sender->follow(window.placement.holders.front(), window.reign);
    in_use_.insert(window.id);
    review(window);
  }
  window.sender->users.insert(call.rank);
  used_by_[call.rank].insert(window.id);
  answer(call, MirrorOutcome::kDone, window.sender->target());
}

void Mirrors::answer(const Call& call, MirrorOutcome outcome, Rank target) {
  if (!is_user(call.rank)) return;
  wire::put(host_.deliver(wire::header_for<wire::MirrorResult>(call.rank, call.rank)),
            wire::MirrorResult{call.asked.call, outcome, target});
}

MirrorOutcome Mirrors::report(const disk::FileError& error) {
  host_.checkpoint_event({.trouble = error.what()});
  return outcome_of(error);
}

// Earlier jobs write nothing more, so one list serves for the whole job.
void Mirrors::list_folder() {
  if (std::exchange(is_listing_, true)) return;
  const auto found = std::make_shared<Stored>();
  host_.on_disk(
      [found](const Folder& folder) {
        *found = read_catalog(folder.files).images;
        std::erase_if(*found, [](const auto& each) { return each.second.is_drop(); });
      },
      [this, found](const disk::FileError* error) {
        is_listing_ = false;
        if (error == nullptr) {
          stored_ = std::move(*found);
          return serve_calls();
        }
        const MirrorOutcome outcome = report(*error);
        std::erase_if(calls_, [&](const Call& call) {
          if (call.wish || call.dropped || call.asked.task == MirrorTask::kAwait) return false;
          answer(call, outcome);
          return true;
        });
      });
}

// It begins a queue's drop, which cannot reopen what it has closed. So a folder that takes no new
// catalog must stop it here.
void Mirrors::list_tasks(const Call& call, MirrorUse use) {
  if (use != MirrorUse::kQueue) return answer(call, MirrorOutcome::kMissing);
  if (!host_.has_folder()) return answer(call, MirrorOutcome::kDone);
  host_.ask_cataloguer(call.asked.name.text(), {.verb = ImageRequest::Verb::kTry},
                       [=, this](const ImageReply& reply) {
                         if (reply.outcome == checkpoint::Outcome::kAbandoned)
                           return list_tasks(call, use);
                         reply.outcome == checkpoint::Outcome::kDone
                             ? list_stored_tasks(call)
                             : answer(call, outcome_of(reply.outcome));
                       });
}

// The catalog tells, since a queue's image may be damaged, or older than its tasks' checkpoints.
void Mirrors::list_stored_tasks(const Call& call) {
  const auto tasks = std::make_shared<std::vector<queue::Task>>();
  host_.on_disk(
      [=](const Folder& folder) {
        const disk::Catalog catalog = read_catalog(folder.files);
        for (const auto& [name, entry] : catalog.entries) {
          const auto owner = queue::owner_of(name.text());
          if (owner && owner->queue == call.asked.name.text()) tasks->push_back(owner->task);
        }
      },
      [=, this](const disk::FileError* error) {
        for (const queue::Task task : *tasks)
          answer(call, MirrorOutcome::kListed, static_cast<Rank>(task));
        answer(call, error == nullptr ? MirrorOutcome::kDone : report(*error));
      });
}

// The folder comes first, so a drop that fails there drops nothing. Once the catalog lists it, this
// machine or the window's host finishes it, whatever becomes of the call. Returns whether it does.
bool Mirrors::drop_on_disk(Call& call, const Window* window) {
  const std::string name(call.asked.name.text());
  if (!host_.has_folder()) return true;
  if (window != nullptr ? window->is_dropped_on_disk : stored_and_dropped_.contains(name))
    return true;
  const std::uint64_t number = window != nullptr ? number_in_catalog(window->id) : 0;
  if (std::exchange(call.dropping, number) != number) ask_for_drop(name, number);
  return false;
}

void Mirrors::ask_for_drop(const std::string& name, std::uint64_t number) {
  const auto then = [=, this](const ImageReply& reply) {
    if (reply.outcome == checkpoint::Outcome::kAbandoned) return ask_for_drop(name, number);
    if (reply.is_dropped == 0) {
      std::erase_if(calls_, [&](const Call& call) {
        if (call.dropping != number || call.asked.name.text() != name) return false;
        answer(call, outcome_of(reply.outcome));
        return true;
      });
    } else if (number == 0) {
      stored_and_dropped_.insert(name);
    } else {
      Window& window = windows_[number - number_in_catalog(0)];
      window.is_dropped_on_disk = true;
      review(window);
    }
    serve_calls();
  };
  host_.ask_cataloguer(name, {.verb = ImageRequest::Verb::kDrop, .window = number}, then);
}

void Mirrors::send_wishes() {
  std::map<std::string, Placement> by_name;
  for (const Call& call : calls_) {
    if (!call.wish || !by_name.emplace(call.wish->name, *call.wish).second) continue;
    Placement& wish = by_name[call.wish->name];
    if (wish.fate == Fate::kDropped) continue;
    wish.holders = machines_.best(wish.name, {});
    if (wish.holders.empty()) by_name.erase(call.wish->name);
  }
  for (const auto& [id, wish] : wishes_) by_name.emplace(wish.name, wish);
  std::vector<Placement> all;
  all.reserve(by_name.size());
  for (auto& [name, wish] : by_name) all.push_back(std::move(wish));
  if (all != wished_) host_.wish(wished_ = std::move(all));
}

}  // namespace tidelock::protocol::mirror
