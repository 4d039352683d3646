#include "protocol/queue/opening.hpp"

#include <algorithm>

#include "base/format.hpp"
#include "base/point.hpp"

namespace tidelock::protocol::queue {
namespace {

// The others leave a handover to the first rank that comes, so that only one holds the lock across
// a round trip. If it has not finished after so many pauses, it may have died.
constexpr int kPatience = 12;

// Zeros are a new queue in all but these three words, so any number of ranks may do this at once.
Header begin(Host& host, const Layout& layout, Word job) {
  const Word sizes = Header::sizes_of(layout.tasks, layout.result_bytes);
  Header header;
  Word old = 0;
  complete(host, {set(offsetof(Header, format), Header::kFormat),
                  {Operation::Kind::kSwapIf, offsetof(Header, sizes), {sizes, 0}, place_of(old)},
                  set(offsetof(Header, job), job),
                  get(0, header)});
  return header;
}

// After any first part of this, the header still describes the window, and is not of this job. New
// tasks lie where the old seats were.
Epoch handover(const Header& old, const Layout& layout, Word job) {
  const bool is_dropped = Header::is_dropped_in(old.closed, job);
  return {{Operation::Kind::kReplace, Layout::of(old).seat(0), std::vector<Word>(old.seats)},
          set(offsetof(Header, seats), 0),
          set(offsetof(Header, drawn), std::min(old.drawn, old.tasks())),
          set(offsetof(Header, sizes), Header::sizes_of(layout.tasks, layout.result_bytes)),
          set(offsetof(Header, releases), old.drawn > 0 ? 1 : 0),
          set(offsetof(Header, last), 0),
          set(offsetof(Header, closed), is_dropped ? Header::dropped_in(job) : 0),
          set(offsetof(Header, job), job)};
}

}  // namespace

Header read_header(Host& host) {
  Header header;
  complete(host, {get(0, header)});
  if (header.format != 0 && header.format != Header::kFormat)
    throw Refusal("has a format that this release does not know");
  if (header.seats < 0 || header.seats > Layout::kMostBytes ||
      !Layout::of(header).fits(header.seats))
    throw Refusal("is damaged: its header has impossible sizes");
  return header;
}

Header close(Host& host, Word job) {
  Header header = read_header(host);
  complete(host, {set(offsetof(Header, closed),
                      (header.closed & Header::kLastCounts) | Header::dropped_in(job)),
                  get(0, header)});
  return header;
}

void check_layout(const Header& header, const Layout& layout, Word job) {
  if (header.sizes == 0) return;
  if (header.result_bytes() != layout.result_bytes) {
    throw Refusal(
        formatted("has results of {} bytes, not {}", header.result_bytes(), layout.result_bytes));
  }
  if (layout.tasks < header.tasks() || (layout.tasks > header.tasks() && header.job == job)) {
    throw Refusal(formatted("has {} tasks, not {}. A later job may raise that number",
                            header.tasks(), layout.tasks));
  }
}

Header open(Host& host, const Layout& layout, Word job, std::int64_t seats) {
  Header header = read_header(host);
  for (int round = 0;; ++round) {
    check_layout(header, layout, job);
    if (header.job == job) return header;
    if (header.sizes == 0) {
      host.grow(layout.seat(seats));
      header = begin(host, layout, job);
      continue;
    }
    Word opener = header.opener;
    if (opener != job)
      complete(host, {{Operation::Kind::kSwap, offsetof(Header, opener), {job}, place_of(opener)}});
    if (opener == job && round < kPatience) {
      host.pause(round);
    } else {
      host.grow(layout.seat(seats));
      host.revise([&](const Header& old) {
        point("queue_handover");
        check_layout(old, layout, job);
        return old.job == job ? Epoch{} : handover(old, layout, job);
      });
    }
    header = read_header(host);
  }
}

}  // namespace tidelock::protocol::queue
