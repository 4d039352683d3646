// Ends waits for a rank that has given up and called MPI_Finalize.
//
// Nothing happens until some rank that knows of an error or a failure has waited a while in
// MPI_Finalize, and says so to the job. From then on a call that has long waited for a rank sends
// it an inquiry, which only a rank in MPI_Finalize answers. Messages keep their order, so an answer
// with nothing before it proves that the rank has nothing more for that call.
//
// A correct program may still end some of those waits: it cancels after a test, or another thread
// sends or cancels. They end only for a rank whose exit status will fail the job anyway.
#pragma once

#include <optional>
#include <set>

#include "mpi/message/frames.hpp"
#include "mpi/message/progress.hpp"
#include "mpi/message/request.hpp"

namespace tidelock::mpi::message {

// Lasts as long as this rank waits in MPI_Finalize.
class Departure final : Task {
 public:
  Departure();

 private:
  void advance() override;

  Time began_;
};

namespace inquiries {

inline bool begun = false;
inline bool is_failing = false;  // this rank finalizes on its way to an exit status other than 0

void on_news();
// For every frame, once they have begun.
void on_frame(Rank source, FrameKind kind);
void on_inquiry(Rank source);
void on_answer(Rank source, FrameKind kind);

}  // namespace inquiries

// Lasts as long as one blocking call, or a series of tests.
class FinalizeProbe {
 public:
  // Whether to look for a finalized peer before the next wait.
  bool is_due() { return inquiries::begun && is_time(); }
  // A rank in MPI_Finalize without which the wait cannot end. `comm` is for MPI_ANY_SOURCE.
  std::optional<Rank> finalized_peer(const port::Awaited& awaited, const Comm* comm = nullptr,
                                     bool must_be_failing = false);
  std::optional<Rank> finalized_peer(const Request& request) {
    return finalized_peer(request.awaited(), request.comm.get());
  }
  // Has the request do without its finalized peer. Returns whether it had one.
  bool relieve(Request& request);

 private:
  bool is_time();
  bool is_finalized_peer(Rank rank) const;

  Time began_{};
  Time looked_{};
  std::uint64_t first_inquiry_ = 0;  // earlier ones may have been ahead of this call's messages
  std::uint64_t answers_seen_ = 0;
  std::set<Rank> found_;
  bool has_found_another_ = false;  // at the last look, so the call may now await yet another
};

// Makes progress until `done`, which depends on `request`.
template <class Done>
void wait_for(Request& request, Done done) {
  port::Waiting waiting;
  for (FinalizeProbe finalize_probe; !done();) {
    waiting.note([&] { return request.awaited(); });
    if (!finalize_probe.is_due() || !finalize_probe.relieve(request)) port::wait();
  }
}

// The same until all of `requests` are done.
template <class Requests>
void wait_for_each(Requests& requests) {
  port::Waiting waiting;
  FinalizeProbe finalize_probe;
  for (Request& request : requests) {
    while (!request.check()) {
      waiting.note([&] { return request.awaited(); });
      if (finalize_probe.is_due()) {
        for (Request& each : requests) {
          if (!each.done()) finalize_probe.relieve(each);
        }
      }
      if (!request.done()) port::wait();
    }
  }
}

// The error for a rank that took no part, because it has failed or else has given up.
Error absence_of(Rank rank);

}  // namespace tidelock::mpi::message
