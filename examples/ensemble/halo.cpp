// A rank has room for two steps' strips from each side, since a neighbour can be one step ahead.
// With late unlocks, even and odd steps have a window each. A step's epochs then stay open until
// the next step's have begun, so that their answers ride on its strips.
#include "halo.hpp"

#include <algorithm>
#include <chrono>
#include <cstring>
#include <numeric>
#include <string_view>
#include <thread>

#include "common/clock.hpp"
#include "faults.hpp"

namespace ensemble {
namespace {

constexpr const char* kLateUnlocks = "mpix_late_unlocks";
constexpr std::size_t kLongestLateEpoch = 128 << 10;  // a longer step dwarfs a round trip

int opposite(Side side) { return side ^ 1; }

int longest_part(int cells, int parts) { return (cells + parts - 1) / parts; }

// Tidelock takes the hint where it pays. Another MPI might only repeat it.
bool takes_late_unlocks([[maybe_unused]] MPI_Win win) {
  std::array<char, 8> value{};
#ifdef TIDELOCK
  MPI_Info used = MPI_INFO_NULL;
  MPI_Win_get_info(win, &used);
  int length = value.size();
  int is_set = 0;
  MPI_Info_get_string(used, kLateUnlocks, &length, value.data(), &is_set);
  MPI_Info_free(&used);
#endif
  return value.data() == std::string_view("true");
}

}  // namespace

Halo::Halo(const Options& options, const Coast& coast, const Group& group, Tally& tally)
    : options_(options),
      group_(group),
      tally_(tally),
      tiling_(group.size),
      fields_(static_cast<int>(coast.layers.size())) {
  const std::size_t edge = std::max(longest_part(coast.width, tiling_.columns),
                                    longest_part(coast.height, tiling_.rows));
  for (const int layers : coast.layers)
    offsets_.push_back(offsets_.back() + sizeof(Stamp) + edge * layers * sizeof(double));
  const std::size_t step_bytes = (offsets_.back() * kSideCount + 63) / 64 * 64;

  // This program hears of failures only from MPI, and never nests locks.
  MPI_Info info = MPI_INFO_NULL;
  MPI_Info_create(&info);
  if (!options.outside_news) MPI_Info_set(info, "mpix_assert_no_outside_news", "true");
  MPI_Info_set(info, "mpix_assert_independent_epochs", "true");
  if (options.strips_per_epoch >= fields_ && offsets_.back() <= kLongestLateEpoch)
    MPI_Info_set(info, kLateUnlocks, "true");
  open(mails_[0], std::max(2 * step_bytes, options.window_mib << 20), info);
  unlocks_late_ = takes_late_unlocks(mails_[0].window.win);
  MPI_Allreduce(MPI_IN_PLACE, &unlocks_late_, 1, MPI_CXX_BOOL, MPI_LAND, group.comm);
  if (unlocks_late_) {
    open(mails_[1], step_bytes, info);
    MPI_Barrier(group.comm);
  } else {
    MPI_Info_set(info, kLateUnlocks, "false");
    MPI_Win_set_info(mails_[0].window.win, info);
    odd_start_ = step_bytes;
  }
  MPI_Info_free(&info);
}

Halo::~Halo() {
  if (unlocks_late_) MPI_Win_free(&mails_[1].window.win);
  MPI_Win_free(&mails_[0].window.win);
}

void Halo::open(Mail& mail, std::size_t bytes, MPI_Info info) {
  mail.window = {.comm = group_.comm, .figures = &tally_.figures};
  mail.strips.fill(std::vector<std::vector<double>>(fields_));
  MPI_Win_allocate(MPI_Aint(bytes), 1, info, group_.comm, &mail.base, &mail.window.win);
#ifdef TIDELOCK
  MPI_Win_set_errhandler(mail.window.win, MPI_ERRORS_RETURN);
#endif
  sure_epoch(mail.window, group_.rank, [&] { std::memset(mail.base, 0, bytes); });
}

int Halo::begin(int member) {
  std::vector<int> ranks(group_.size);
  std::iota(ranks.begin(), ranks.end(), 0);
  if (group_.size == options_.group) ranks = tiling_.shifted(ranks, member);
  const auto index = static_cast<int>(std::ranges::find(ranks, group_.rank) - ranks.begin());
  neighbours_.clear();
  for (const Side side : kSides) {
    const int other = tiling_.neighbour(index, side);
    if (other >= 0) neighbours_.push_back({side, ranks[other]});
  }
  stamp_.member_plus_one = member + 1;
  return index;
}

void Halo::send(const Tile& tile, int step) {
  stamp_.step = step;
  for (const Neighbour& to : neighbours_) {
    for (int field = 0; field < fields_; ++field) {
      std::vector<double>& strip = mail().strips[to.side][field];
      strip.resize(kStampDoubles + tile.strip_length(to.side, field));
      std::memcpy(strip.data(), &stamp_, sizeof stamp_);
      tile.copy_edge(to.side, field, strip.data() + kStampDoubles);
    }
  }
  for (int first = 0; first < fields_; first += options_.strips_per_epoch) {
    collect(mail());  // a window has one epoch on a target at a time
    mail().first_field = first;
    mail().end_field = std::min(first + options_.strips_per_epoch, fields_);
    mail().started = now();
    post(mail());
  }
  collect(unlocks_late_ ? mails_[(step + 1) % 2] : mail());
}

// The unlock returns any fault that a put has met.
void Halo::put(const Mail& mail, const Neighbour& to) const {
  for (int field = mail.first_field; field < mail.end_field; ++field) {
    const std::vector<double>& strip = mail.strips[to.side][field];
    const auto bytes = static_cast<int>(strip.size() * sizeof(double));
    const auto place = static_cast<MPI_Aint>(slot(opposite(to.side), field));
    MPI_Put(strip.data(), bytes, MPI_BYTE, to.rank, place, bytes, MPI_BYTE, mail.window.win);
  }
  faults::at(faults::kHaloLock);
}

void Halo::collect(Mail& mail) {
  const int count = mail.end_field - mail.first_field;
  if (count == 0) return;
  confirm(mail);
  const double seconds = now() - mail.started;
  for (const Neighbour& to : neighbours_) {
    tally_.count_epoch(std::span(mail.strips[to.side]).subspan(mail.first_field, count),
                       group_.is_far[to.rank], seconds);
  }
  mail.first_field = mail.end_field;
}

// Those whose strips have not all come. Without the lock, this is only a hint.
bool Halo::find_late() {
  late_.clear();
  for (const Neighbour& from : neighbours_) {
    for (int field = 0; field < fields_; ++field) {
      const auto& stamp =
          *reinterpret_cast<const volatile Stamp*>(mail().base + slot(from.side, field));
      if (stamp.member_plus_one == stamp_.member_plus_one && stamp.step == stamp_.step) continue;
      late_.push_back(from.rank);
      break;
    }
  }
  return !late_.empty();
}

// Taking the lock waits for a sender in mid-epoch, and erases what one that lost its lock has left.
void Halo::receive(Tile& tile) {
  do {
    while (find_late()) {
      await(mail(), late_);
      if (has_failed(mail())) collect(mail());  // or two neighbours could wait for each other
    }
    sure_epoch(mail().window, group_.rank, [&] {
      if (find_late()) return;
      for (const Neighbour& from : neighbours_) {
        for (int field = 0; field < fields_; ++field) {
          const auto* strip = reinterpret_cast<const double*>(mail().base + slot(from.side, field));
          tile.fill_halo(from.side, field, strip + kStampDoubles);
        }
      }
    });
  } while (!late_.empty());
}

#ifdef TIDELOCK

// The epochs on all neighbours are under way at once.
void Halo::post(Mail& mail) {
  mail.errors = {};
  for (const Neighbour& to : neighbours_) {
    mail.errors[to.side] = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, to.rank, 0, mail.window.win);
    if (mail.errors[to.side]) continue;
    put(mail, to);
    MPIX_Win_unlock_begin(to.rank, mail.window.win);
  }
  if (mail.errors != decltype(mail.errors){}) collect(mail);
}

bool Halo::has_failed(const Mail& mail) const {
  return mail.first_field != mail.end_field &&
         std::ranges::any_of(neighbours_, [&](const Neighbour& to) {
           int error = MPI_SUCCESS;
           MPIX_Win_target_error(mail.window.win, to.rank, &error);
           return error != MPI_SUCCESS;
         });
}

void Halo::confirm(Mail& mail) {
  await(mail, {});  // one sleep for all the answers
  for (const Neighbour& to : neighbours_) {
    if (!mail.errors[to.side]) mail.errors[to.side] = MPI_Win_unlock(to.rank, mail.window.win);
  }
  for (const Neighbour& to : neighbours_) {
    if (!mail.errors[to.side]) continue;
    see_through(mail.window, to.rank, mail.errors[to.side], [&] { put(mail, to); });
  }
}

void Halo::await(Mail& mail, std::span<const int> origins) {
  const auto count = static_cast<int>(origins.size());
  if (const int error =
          MPIX_Win_await_origins(mail.window.win, count, origins.data(), &mail.writes_seen))
    MPI_Comm_call_errhandler(group_.comm, error);
}

#else

// A rank that held two locks could deadlock, so each epoch ends before the next begins.
void Halo::post(Mail& mail) {
  for (const Neighbour& to : neighbours_) epoch(mail.window.win, to.rank, [&] { put(mail, to); });
}

bool Halo::has_failed(const Mail&) const { return false; }
void Halo::confirm(Mail&) {}

// Another MPI can only poll. The probe lets one without a progress engine serve this rank's window.
void Halo::await(Mail&, std::span<const int>) {
  int found = 0;
  MPI_Iprobe(MPI_ANY_SOURCE, 1, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
  if (options_.nap_us == 0) return std::this_thread::yield();
  std::this_thread::sleep_for(std::chrono::microseconds(options_.nap_us));
}

#endif

}  // namespace ensemble
