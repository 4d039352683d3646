// The wait, test and get-status families.
#include <algorithm>
#include <span>

#include "mpi/binding/api.hpp"
#include "mpi/message/finalize_probe.hpp"
#include "mpi/message/progress.hpp"
#include "mpi/message/request.hpp"
#include "mpi/port/port.hpp"
#include "mpi/port/threads.hpp"

namespace tidelock::mpi {
namespace {

using Handles = std::span<MPI_Request>;

enum class Style : std::uint8_t {
  kWait,
  kTest,
  kPeek,  // a test that leaves the requests as they are
};

// Null for a null or inactive request.
Request* active_request(MPI_Request handle) {
  Request* request = request_of(handle);
  return request != nullptr && request->active ? request : nullptr;
}

// Whether it has something to report. Asking for an interruption can finish it.
bool ready(Request& request) {
  return request.check() || request.interruption().has_value() || request.check();
}

bool ready_or_idle(MPI_Request handle) {
  Request* request = active_request(handle);
  return request == nullptr || ready(*request);
}

bool in_trouble(MPI_Request handle) {
  Request* request = active_request(handle);
  return request != nullptr && ready(*request) && (!request->done() || request->error() != nullptr);
}

// A send or a receive may yet be cancelled, after a test or by another thread.
std::optional<Rank> finalized_peer_of(const Request& request,
                                      message::FinalizeProbe& finalize_probe, Style style) {
  const port::Awaited awaited = request.awaited();
  const bool may_be_cancelled = awaited.activity != port::Activity::kCollective &&
                                (style != Style::kWait || port::has_other_threads());
  return finalize_probe.finalized_peer(awaited, request.comm.get(), may_be_cancelled);
}

void relieve_tested(Handles handles) {
  for (MPI_Request handle : handles) {
    Request* request = active_request(handle);
    if (request == nullptr || request->check()) continue;
    auto& probe = request->probe_of_tests;
    if (!probe) probe = std::make_shared<message::FinalizeProbe>();
    if (!probe->is_due()) continue;
    if (const auto rank = finalized_peer_of(*request, *probe, Style::kTest))
      request->do_without(*rank);
  }
}

// Checks every handle before any request is touched, and takes in the input that has arrived.
Handles begin(int count, const MPI_Request* array, Style style) {
  check_count(count);
  const Handles handles(const_cast<MPI_Request*>(array), count);  // kPeek never writes
  message::begin_call();
  bool any_done = false;
  bool any_pending = false;
  for (MPI_Request handle : handles) {
    if (const Request* request = active_request(handle))
      (request->done() ? any_done : any_pending) = true;
  }
  if (style != Style::kWait) port::see_messages_off();
  if (any_pending && (any_done || style == Style::kWait)) {
    port::poll();
  } else if (any_pending) {
    port::poll_politely();
  }
  if (message::inquiries::begun && style != Style::kWait) relieve_tested(handles);
  return handles;
}

// By the end of a wait, the worker has usually had the core already.
void end(Style style) {
  if (style == Style::kWait) port::see_messages_off();
}

// Reports on a request that is ready or idle, and throws its error.
void conclude(MPI_Request& handle, MPI_Status* status, Style style) {
  Request* request = active_request(handle);
  if (request == nullptr) {
    if (status != MPI_STATUS_IGNORE) *status = kEmptyStatus;
    return;
  }
  if (!request->done()) throw_on(*request, request->interruption().value());
  request->prepare_status();
  copy_status(status, request->status);
  RequestPtr ended;
  if (style != Style::kPeek && request->persistent) {
    request->active = false;
  } else if (style != Style::kPeek) {
    ended = take_request(handle);
    ended->on_free();
  }
  if (request->error() != nullptr) throw_on(*request, *request->error());
}

// Fills an array of statuses. Their MPI_ERROR fields change only if some request has an error.
class StatusWriter {
 public:
  StatusWriter(MPI_Status* statuses, Style style) : statuses_(statuses), style_(style) {}

  void add(MPI_Request& handle) {
    try {
      conclude(handle, statuses_ == MPI_STATUSES_IGNORE ? nullptr : &statuses_[count_], style_);
    } catch (const Error& error) {
      codes_.emplace_back(count_, record(error));
      if (!first_) first_ = error;
    }
    ++count_;
  }
  void add_pending() { codes_.emplace_back(count_++, MPI_ERR_PENDING); }
  int count() const { return count_; }

  void throw_if_any_failed() const {
    if (!first_) return;
    if (statuses_ != MPI_STATUSES_IGNORE) {
      for (MPI_Status& status : std::span(statuses_, count_)) status.MPI_ERROR = MPI_SUCCESS;
      for (const auto& [index, code] : codes_) statuses_[index].MPI_ERROR = code;
    }
    throw Error(MPI_ERR_IN_STATUS, "a request failed: {}", first_->message())
        .standing_for(first_->error_class())
        .on(first_->comm())
        .on(first_->win())
        .on(first_->file());
  }

 private:
  MPI_Status* statuses_;
  Style style_;
  int count_ = 0;
  std::vector<std::pair<int, int>> codes_;
  std::optional<Error> first_;
};

port::Awaited awaited_by(Handles handles) {
  port::Awaited all;
  for (MPI_Request handle : handles) {
    const Request* request = active_request(handle);
    if (request == nullptr || request->done()) continue;
    const port::Awaited one = request->awaited();
    if (all.activity == port::Activity::kRequest) all.activity = one.activity;
    all.ranks.insert(all.ranks.end(), one.ranks.begin(), one.ranks.end());
  }
  return all;
}

// Has the unfinished requests do without their finalized peers, if any has one, or else if all
// have.
bool relieve(Handles handles, message::FinalizeProbe& finalize_probe, bool any) {
  std::vector<std::pair<Request*, Rank>> finalized;
  for (MPI_Request handle : handles) {
    Request* request = active_request(handle);
    if (request == nullptr || request->done()) continue;
    if (const std::optional<Rank> finalized_peer =
            finalized_peer_of(*request, finalize_probe, Style::kWait)) {
      finalized.emplace_back(request, *finalized_peer);
    } else if (!any) {
      return false;
    }
  }
  for (const auto& [request, finalized_peer] : finalized) {
    if (!request->done()) request->do_without(finalized_peer);
  }
  return !finalized.empty();
}

// Ends early once a request has failed, since the others may depend on the program's recovery.
void wait_for_all(Handles handles) {
  std::optional<std::uint64_t> events_seen;
  port::Waiting waiting;
  message::FinalizeProbe finalize_probe;
  for (MPI_Request handle : handles) {
    while (!ready_or_idle(handle)) {
      const std::uint64_t events = Request::failures + message::news_count;
      if (std::exchange(events_seen, events) != events &&
          std::ranges::any_of(handles, in_trouble)) {
        return;
      }
      waiting.note([&] { return awaited_by(handles); });
      if (finalize_probe.is_due() && relieve(handles, finalize_probe, true)) continue;
      if (!ready_or_idle(handle)) port::wait();
    }
  }
}

void complete_all(Handles handles, int* flag, MPI_Status* statuses, Style style) {
  if (style == Style::kWait) {
    wait_for_all(handles);
    end(style);
  } else {
    *flag = std::ranges::all_of(handles, [](MPI_Request handle) {
      Request* request = active_request(handle);
      return request == nullptr || request->check();
    });
    if (*flag == 0 && std::ranges::none_of(handles, in_trouble)) return;
  }
  StatusWriter writer(statuses, style);
  for (MPI_Request& handle : handles) {
    if (ready_or_idle(handle)) {
      writer.add(handle);
    } else {
      writer.add_pending();
    }
  }
  writer.throw_if_any_failed();
}

constexpr int kNoneReady = -1;

// The index of a request that is ready, kNoneReady, or MPI_UNDEFINED if none is active.
int find_ready(Handles handles, Style style) {
  port::Waiting waiting;
  message::FinalizeProbe finalize_probe;
  while (true) {
    int found = MPI_UNDEFINED;
    for (int i = 0; i < std::ssize(handles); ++i) {
      Request* request = active_request(handles[i]);
      if (request == nullptr) continue;
      // One that is merely interrupted must not hide those behind it that have finished.
      if (ready(*request) && request->done()) return i;
      if (found < 0) found = ready(*request) ? i : kNoneReady;
    }
    if (found != kNoneReady || style != Style::kWait) return found;
    waiting.note([&] { return awaited_by(handles); });
    if (!finalize_probe.is_due() || !relieve(handles, finalize_probe, false)) port::wait();
  }
}

void complete_any(Handles handles, int* index, int* flag, MPI_Status* status, Style style) {
  const int found = find_ready(handles, style);
  end(style);
  *index = found == kNoneReady ? MPI_UNDEFINED : found;
  *flag = found == MPI_UNDEFINED || (found >= 0 && request_of(handles[found])->done());
  if (found == kNoneReady) return;
  MPI_Request none = MPI_REQUEST_NULL;
  conclude(found >= 0 ? handles[found] : none, status, style);
}

void complete_some(Handles handles, int* outcount, int* indices, MPI_Status* statuses,
                   Style style) {
  const int found = find_ready(handles, style);
  end(style);
  if (found == MPI_UNDEFINED) {
    *outcount = MPI_UNDEFINED;
    return;
  }
  StatusWriter writer(statuses, style);
  for (int i = 0; i < std::ssize(handles); ++i) {
    Request* request = active_request(handles[i]);
    if (request == nullptr || !ready(*request)) continue;
    (&deref(indices, "array_of_indices"))[writer.count()] = i;
    writer.add(handles[i]);
  }
  *outcount = writer.count();
  writer.throw_if_any_failed();
}

}  // namespace
}  // namespace tidelock::mpi

namespace tidelock::api {

using namespace mpi;
using enum Style;

void Wait(MPI_Request* request, MPI_Status* status) {
  int index = 0;
  Waitany(1, request, &index, status);
}

void Test(MPI_Request* request, int* flag, MPI_Status* status) {
  int index = 0;
  Testany(1, request, &index, flag, status);
}

void Request_get_status(MPI_Request request, int* flag, MPI_Status* status) {
  int index = 0;
  Request_get_status_any(1, &request, &index, flag, status);
}

void Waitany(int count, MPI_Request* requests, int* index, MPI_Status* status) {
  int flag = 0;
  complete_any(begin(count, requests, kWait), index, &flag, status, kWait);
}

void Testany(int count, MPI_Request* requests, int* index, int* flag, MPI_Status* status) {
  complete_any(begin(count, requests, kTest), index, flag, status, kTest);
}

void Request_get_status_any(int count, const MPI_Request* requests, int* index, int* flag,
                            MPI_Status* status) {
  complete_any(begin(count, requests, kPeek), index, flag, status, kPeek);
}

void Waitall(int count, MPI_Request* requests, MPI_Status* statuses) {
  complete_all(begin(count, requests, kWait), nullptr, statuses, kWait);
}

void Testall(int count, MPI_Request* requests, int* flag, MPI_Status* statuses) {
  complete_all(begin(count, requests, kTest), flag, statuses, kTest);
}

void Request_get_status_all(int count, const MPI_Request* requests, int* flag,
                            MPI_Status* statuses) {
  complete_all(begin(count, requests, kPeek), flag, statuses, kPeek);
}

void Waitsome(int count, MPI_Request* requests, int* outcount, int* indices, MPI_Status* statuses) {
  complete_some(begin(count, requests, kWait), outcount, indices, statuses, kWait);
}

void Testsome(int count, MPI_Request* requests, int* outcount, int* indices, MPI_Status* statuses) {
  complete_some(begin(count, requests, kTest), outcount, indices, statuses, kTest);
}

void Request_get_status_some(int count, const MPI_Request* requests, int* outcount, int* indices,
                             MPI_Status* statuses) {
  complete_some(begin(count, requests, kPeek), outcount, indices, statuses, kPeek);
}

}  // namespace tidelock::api
