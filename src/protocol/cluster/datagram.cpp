// The encoding of datagrams. Each section lists its fields once, for both directions.
#include "protocol/cluster/datagram.hpp"

#include <algorithm>
#include <concepts>
#include <cstring>
#include <limits>

#include "wire/record.hpp"

namespace tidelock::protocol::cluster {
namespace {

template <class T, class Section>
concept Is = std::same_as<std::remove_const_t<T>, Section>;

template <class T>
concept Scalar = std::is_integral_v<T> || std::is_enum_v<T>;

void fields(auto& io, Is<Fellows> auto& s) {
  for (auto& byte : s.bits) io(byte);
}
void fields(auto& io, Is<Heartbeat> auto& s) {
  io(s.clock_ns, s.echo, s.wants_reply, s.view, s.news_received, s.news_digest, s.ages,
     s.news_logged, s.full, s.lists_rested, s.fellows);
}
void fields(auto& io, Is<WorldId> auto& s) { io(s); }
void fields(auto& io, Is<MachineId> auto& s) { io(s); }
void fields(auto& io, Is<SlotRun> auto& s) { io(s.machine, s.first, s.count); }
void fields(auto& io, Is<Admission> auto& s) {
  io(s.token, s.entry.name, s.entry.domain, s.entry.slots, s.entry.address.port, s.is_draining);
  for (auto& byte : s.entry.address.ip.bytes) io(byte);
}
void fields(auto& io, Is<mirror::Placement> auto& s) {
  io(s.name, s.version, s.fate, s.use, s.holders);
}
void fields(auto& io, Is<SeatWish> auto& s) { io(s.follows, s.machine); }
void fields(auto& io, Is<WorldChanges> auto& s) {
  io(s.starts, s.ends, s.admissions, s.joins, s.retirements, s.placements, s.seats);
}
void fields(auto& io, Is<RankRun> auto& s) { io(s.first, s.count); }
void fields(auto& io, Is<WorldOrder> auto& s) { io(s.asker, s.like, s.commands); }
void fields(auto& io, Is<WorldStart> auto& s) { io(s.token, s.parent, s.slots, s.size, s.order); }
void fields(auto& io, Is<AttemptResult> auto& s) {
  io(s.cause, s.prepared, s.status, s.reason, s.suspect, s.progressed);
}
void fields(auto& io, Is<WorldEnd> auto& s) {
  io(s.world, s.status, s.reason, s.is_loss, s.attempt, s.has_used_mpi);
}
void fields(auto& io, Is<ViewProposal> auto& s) {
  io(s.view, s.number, s.accepting, s.prior, s.crashed, s.voters, s.value);
  fields(io, s.changes);
}
void fields(auto& io, Is<View> auto& s) {
  io(s.number, s.removed, s.crashed, s.amendments);
  fields(io, s.changes);
}
void fields(auto& io, Is<Recap> auto& s) {
  io(s.worlds, s.ranks, s.view, s.machines, s.amendment, s.views_lost);
  fields(io, s.changes);
}
void fields(auto& io, Is<NewsItem> auto& s) {
  io(s.kind, s.subject, s.detail, s.version);
  if (s.kind == NewsItem::Kind::kRevoked || s.kind == NewsItem::Kind::kWorld) io(s.report);
}
void fields(auto& io, Is<NewsBatch> auto& s) {
  io(s.first, s.items, s.end, s.machines, s.placed_in);
}
void fields(auto& io, Is<LostMachine> auto& s) { io(s.machine, s.expelled); }
void fields(auto& io, Is<MachineSet> auto& s) { io(s); }
void fields(auto& io, Is<OutlivedLosses> auto& s) { io(s.digits, s.final, s.absent, s.lacking); }
void fields(auto& io, Is<WorldProgress> auto& s) {
  io(s.initialized, s.tolerant, s.noticed, s.any_survivor, s.exit_machine, s.exit_code, s.any_lost,
     s.lost_rank, s.lost_status, s.finalized, s.ended, s.lost_machine, s.window_handler,
     s.communicates, s.worlds_abandoned, s.leftovers, s.outlived, s.ends_held, s.has_mpi_program,
     s.unfinished_queue, s.has_savers, s.may_be_cut_short);
}
void fields(auto& io, Is<VerdictNotice> auto& s) {
  io(s.clock_ns, s.origin, s.aborted, s.wants_reply, s.status, s.reason, s.settled, s.resigned,
     s.leftovers, s.is_whole);
}
void fields(auto& io, Is<WorldReport> auto& s) {
  io(s.progress, s.abort, s.attempt.flags);
  fields(io, s.attempt.result);
}
void fields(auto& io, Is<Parting> auto& s) { io(s.resigned); }
void fields(auto& io, Is<CutOff> auto& s) { io(s.machines); }
void fields(auto& io, Is<Hail> auto& s) { io(s.is_answer); }
void fields(auto& io, Is<Stakes> auto& s) { io(s.needed, s.holders, s.twins); }
void fields(auto& io, Is<Round> auto& s) { io(s.number, s.joined, s.view, s.news_logged); }
void fields(auto& io, Is<StopProgress> auto& s) {
  io(s.cause, s.signalled, s.saved, s.sealed, s.written);
}
void fields(auto& io, Is<Datagram> auto& s) {
  io(s.heartbeat, s.ballot, s.view, s.news, s.progress, s.notice, s.parting, s.cut_off, s.hail,
     s.round, s.stakes, s.stop);
}

using Count = std::uint16_t;

constexpr std::uint8_t kBundleMark = 2;  // a datagram begins with 0 or 1
constexpr std::uint8_t kRecapMark = 3;

std::size_t bitmap_bytes(std::size_t machines) { return (machines + 7) / 8; }

// Machines that have long gone take almost no room: in ages and bitmaps, two of these bytes in a
// row are followed by the number of further ones.
bool forms_runs(std::uint8_t byte) { return byte == 0 || byte == UINT8_MAX; }
constexpr std::size_t kLongestRun = 2 + UINT8_MAX;

using Octets = std::vector<std::uint8_t>;

// A loss ends a hundred teams for one reason, and starts them on nearly the same slots. So in these
// lists each item but the first is sent as the bits in which it differs from the one before.
template <class T>
concept Alike = std::same_as<T, WorldStart> || std::same_as<T, WorldEnd>;

void flip_by(Octets& bytes, const Octets& before) {
  for (std::size_t i = 0; i < std::min(bytes.size(), before.size()); ++i) bytes[i] ^= before[i];
}

class Writer {
 public:
  void operator()(const auto&... values) { (put(values), ...); }
  std::vector<std::byte> take() { return std::move(bytes_); }

  void put_after(const Alike auto& before, const Alike auto& item) {
    Octets bytes = octets_of(item);
    flip_by(bytes, octets_of(before));
    put(static_cast<Count>(bytes.size()));
    put_runs(bytes);
  }

 private:
  static Octets octets_of(const Alike auto& item) {
    Writer writer;
    fields(writer, item);
    const auto* first = reinterpret_cast<const std::uint8_t*>(writer.bytes_.data());
    return {first, first + writer.bytes_.size()};
  }

  template <Alike Item>
  void put(const std::vector<Item>& items) {
    put(static_cast<Count>(items.size()));
    for (std::size_t i = 0; i < items.size(); ++i)
      i == 0 ? fields(*this, items[0]) : put_after(items[i - 1], items[i]);
  }

  // Slots count from those of the run before, so that the next team's runs are the same.
  void put(const std::vector<SlotRun>& runs) {
    put(static_cast<Count>(runs.size()));
    for (std::uint32_t last = 0; const SlotRun& run : runs) {
      (*this)(run.machine, number_of(run.first) - last, run.count);
      last = number_of(run.first);
    }
  }

  void put_raw(const void* data, std::size_t size) {
    if (size == 0) return;
    bytes_.resize(bytes_.size() + size);
    std::memcpy(bytes_.data() + bytes_.size() - size, data, size);
  }
  void put(Scalar auto value) { put_raw(&value, sizeof value); }
  void put(const WorldProgress& progress) { fields(*this, progress); }

  template <class Section>
  void put(const std::optional<Section>& section) {
    put(section.has_value());
    if (section) fields(*this, *section);
  }

  void put(const std::ranges::contiguous_range auto& sequence) {
    put(static_cast<Count>(sequence.size()));
    if constexpr (sizeof(sequence[0]) == 1) {
      put_raw(sequence.data(), sequence.size());
    } else {
      for (const auto& item : sequence) fields(*this, item);
    }
  }

  // Most sets are empty, and then take one byte.
  void put(const MachineSet& set) {
    put(set.any());
    if (set.none()) return;
    put(static_cast<MachineId>(set.size()));
    std::vector<MachineSet::block_type> blocks(set.num_blocks());
    boost::to_block_range(set, blocks.begin());
    put_runs({reinterpret_cast<const std::uint8_t*>(blocks.data()), bitmap_bytes(set.size())});
  }

  void put(const Octets& ages) {
    put(static_cast<MachineId>(ages.size()));
    put_runs(ages);
  }

  void put_runs(std::span<const std::uint8_t> rest) {
    const auto begin_run = [](auto one, auto next) { return one == next && forms_runs(one); };
    while (!rest.empty()) {
      const std::size_t start = std::ranges::adjacent_find(rest, begin_run) - rest.begin();
      std::size_t end = std::min(start + 2, rest.size());
      put_raw(rest.data(), end);
      if (start == rest.size()) return;
      while (end < std::min(rest.size(), start + kLongestRun) && rest[end] == rest[start]) ++end;
      put(static_cast<std::uint8_t>(end - start - 2));
      rest = rest.subspan(end);
    }
  }

  std::vector<std::byte> bytes_;
};

class Reader {
 public:
  explicit Reader(Bytes bytes) : rest_(bytes) {}
  void operator()(auto&... values) { (get(values), ...); }
  bool read_exactly() const { return !overrun_ && rest_.empty(); }

 private:
  void get_raw(void* data, std::size_t size) {
    overrun_ |= size > rest_.size();
    if (overrun_ || size == 0) return;
    std::memcpy(data, rest_.data(), size);
    rest_ = rest_.subspan(size);
  }
  void get(Scalar auto& value) { get_raw(&value, sizeof value); }
  void get(WorldProgress& progress) { fields(*this, progress); }
  void get(bool& value) { value = next<std::uint8_t>() != 0; }

  template <class T>
  T next() {
    T value{};
    get(value);
    return value;
  }

  template <class Section>
  void get(std::optional<Section>& section) {
    if (next<bool>()) fields(*this, section.emplace());
  }

  template <Alike Item>
  void get(std::vector<Item>& items) {
    Octets before;
    for (auto left = next<Count>(); left > 0 && !overrun_; --left) {
      if (items.empty()) {
        const auto* first = reinterpret_cast<const std::uint8_t*>(rest_.data());
        fields(*this, items.emplace_back());
        before.assign(first, reinterpret_cast<const std::uint8_t*>(rest_.data()));
        continue;
      }
      Octets bytes(next<Count>());
      get_runs(bytes);
      flip_by(bytes, before);
      Reader reader(std::as_bytes(std::span(bytes)));
      fields(reader, items.emplace_back());
      overrun_ |= !reader.read_exactly();
      before = std::move(bytes);
    }
  }

  void get(std::vector<SlotRun>& runs) {
    get_sequence(runs);
    for (std::uint32_t last = 0; SlotRun & run : runs)
      run.first = SlotId{last += number_of(run.first)};
  }

  void get(std::ranges::contiguous_range auto& sequence) { get_sequence(sequence); }
  void get_sequence(auto& sequence) {
    const auto count = next<Count>();
    overrun_ |= count > rest_.size();
    if (overrun_) return;
    sequence.resize(count);
    if constexpr (sizeof(sequence[0]) == 1) {
      get_raw(sequence.data(), count);
    } else {
      for (auto& item : sequence) fields(*this, item);
    }
  }

  void get(MachineSet& set) {
    if (!next<bool>()) return;
    const std::size_t machines = next_machine_count();
    std::vector<MachineSet::block_type> blocks((bitmap_bytes(machines) + 7) / 8);
    get_runs({reinterpret_cast<std::uint8_t*>(blocks.data()), bitmap_bytes(machines)});
    set.append(blocks.begin(), blocks.end());
    set.resize(machines);
  }

  void get(Octets& ages) {
    ages.resize(next_machine_count());
    get_runs(ages);
  }

  std::size_t next_machine_count() {
    const auto machines = next<MachineId>();
    overrun_ |= machines > kMostMachines;
    return overrun_ ? 0 : machines;
  }

  void get_runs(std::span<std::uint8_t> all) {
    for (std::size_t at = 0, plain_since = 0; at < all.size() && !overrun_;) {
      const auto byte = all[at++] = next<std::uint8_t>();
      if (!forms_runs(byte) || at < plain_since + 2 || all[at - 2] != byte) continue;
      const std::size_t more = next<std::uint8_t>();
      overrun_ |= more > all.size() - at;
      if (!overrun_) std::ranges::fill(all.subspan(at, more), byte);
      plain_since = at += more;
    }
  }

  Bytes rest_;
  bool overrun_ = false;
};

bool is_valid(const NewsItem& item, const Directory& directory) {
  const std::size_t machines = directory.machines();
  switch (item.kind) {
    case NewsItem::Kind::kCrashed:
    case NewsItem::Kind::kResigned:
    case NewsItem::Kind::kClosed:
    case NewsItem::Kind::kEstablished:
    case NewsItem::Kind::kSlow:
    case NewsItem::Kind::kDraining:
    case NewsItem::Kind::kCheckpoints:
      return item.subject < machines;
    case NewsItem::Kind::kRankFailed:
    case NewsItem::Kind::kRank:
    case NewsItem::Kind::kEvicted:
    case NewsItem::Kind::kUnannounced:
    case NewsItem::Kind::kLeft:
      return item.subject < directory.ranks();
    case NewsItem::Kind::kRevoked:
    case NewsItem::Kind::kWorld:
      return directory.has(WorldId{item.subject});
    case NewsItem::Kind::kStall:
    case NewsItem::Kind::kCleared:
      return item.subject < machines && (item.detail >> 32) < machines;
    case NewsItem::Kind::kMemberOrder:
      return true;
  }
  return false;
}

bool is_valid(const Heartbeat& heartbeat) {
  constexpr Time kLatestClock = kBeat * (std::numeric_limits<Beat>::max() / 2);  // eight months
  return heartbeat.echo >= 0 && heartbeat.clock_ns >= 0 &&
         heartbeat.clock_ns < kLatestClock.count();
}

bool is_valid(const WorldProgress& progress, const Directory& directory) {
  const std::size_t machines = directory.machines();
  return progress.exit_machine < machines &&
         (!progress.outlived || progress.outlived->digits.size() <= OutlivedLosses::kMostDigits) &&
         (!progress.any_lost || progress.lost_rank < directory.ranks()) &&
         (!progress.lost_machine || progress.lost_machine->machine < machines);
}

bool is_valid(const WorldReport& report, const Directory& directory) {
  return is_valid(report.progress, directory);
}

bool is_valid(const Datagram& datagram, const Directory& directory) {
  const std::size_t machines = directory.machines();
  const auto& [heartbeat, ballot, view, news, progress, notice, parting, cut_off, hail, round,
               stakes, stop] = datagram;
  const auto valid_item = [&](const NewsItem& item) { return is_valid(item, directory); };
  const auto is_modest = [](const Admission& each) { return each.entry.slots <= kMostSlots; };
  const auto valid_changes = [&](const auto& section) {
    return !section || std::ranges::all_of(section->changes.admissions, is_modest);
  };
  return valid_changes(ballot) && valid_changes(view) && (!heartbeat || is_valid(*heartbeat)) &&
         (!ballot || static_cast<MachineId>(ballot->number) < machines) &&
         (!news || std::all_of(news->items.begin(), news->items.end(), valid_item)) &&
         (!stop || stop->cause <= StopCause::kTimeLimit) &&
         (!progress || is_valid(*progress, directory)) &&
         (!notice || notice->reason.size() <= VerdictNotice::kLongestReason);
}

void fit_crashed(MachineSet& crashed, std::size_t machines) {
  if (crashed.size() > machines) crashed.clear();
  crashed.resize(machines);
}

void fit(WorldProgress& progress, std::size_t machines) {
  resize_all(machines, progress.finalized, progress.ended);
  if (progress.outlived) progress.outlived->resize(machines);
}

void fit(WorldReport& report, std::size_t machines) { fit(report.progress, machines); }

void fit(Datagram& datagram, std::size_t machines) {
  if (datagram.heartbeat) datagram.heartbeat->ages.resize(machines, Heartbeat::kTooOld);
  if (auto& ballot = datagram.ballot) {
    fit_crashed(ballot->crashed, machines);
    resize_all(machines, ballot->voters, ballot->value);
  }
  if (auto& view = datagram.view) {
    fit_crashed(view->crashed, machines);
    view->removed.resize(machines);
  }
  if (datagram.news && datagram.news->machines > machines) datagram.news.reset();
  auto& progress = datagram.progress;
  if (progress && progress->ended.size() > machines) progress.reset();
  if (progress) fit(*progress, machines);
  if (datagram.parting) datagram.parting->resigned.resize(machines);
  if (datagram.cut_off) datagram.cut_off->machines.resize(machines);
  if (auto& stakes = datagram.stakes)
    resize_all(machines, stakes->needed, stakes->holders, stakes->twins);
}

template <class Whole>
std::vector<std::byte> write(const Whole& whole) {
  Writer writer;
  fields(writer, whole);
  return writer.take();
}

template <class Change>
std::size_t bytes_to_add(const std::vector<Change>& list, const Change& change) {
  if constexpr (Alike<Change>) {
    if (!list.empty()) {
      Writer writer;
      writer.put_after(list.back(), change);
      return writer.take().size();
    }
  }
  return write(change).size();
}

template <class Whole>
std::optional<Whole> read(Bytes bytes, const Directory& directory) {
  Reader reader(bytes);
  Whole whole;
  fields(reader, whole);
  if (!reader.read_exactly() || !is_valid(whole, directory)) return std::nullopt;
  fit(whole, directory.machines());
  return whole;
}

}  // namespace

bool WorldChanges::fits(const WorldStart& start) { return write(start).size() <= 56 * 1024; }

bool WorldChanges::has_start(std::uint64_t token) const {
  return std::ranges::find(starts, token, &WorldStart::token) != starts.end();
}

void WorldChanges::merge(const WorldChanges& other) {
  constexpr std::size_t kRoom = kLargestPayload - 400;  // the rest of a ballot, at 1,000 machines
  std::size_t bytes = empty() ? 0 : write(*this).size();
  const auto add = [&](auto& list, const auto& change) {
    const std::size_t more = bytes_to_add(list, change);
    if (bytes > 0 && bytes + more > kRoom) return;
    bytes += more;
    list.push_back(change);
  };
  if (seats.empty() && !other.seats.empty()) add(seats, other.seats.front());
  for (const mirror::Placement& each : other.placements) {
    const auto is_rival = [&](const auto& own) {
      return own.name == each.name && own.version == each.version;
    };
    if (std::ranges::none_of(placements, is_rival)) add(placements, each);
  }
  for (const WorldStart& start : other.starts) {
    if (!has_start(start.token)) add(starts, start);
  }
  for (const WorldEnd& end : other.ends) {
    if (std::ranges::find(ends, end.world, &WorldEnd::world) == ends.end()) add(ends, end);
  }
  for (const Admission& each : other.admissions) {
    if (std::ranges::count(admissions, each.token, &Admission::token) == 0) add(admissions, each);
  }
  for (const auto list : {&WorldChanges::joins, &WorldChanges::retirements}) {
    for (const MachineId machine : other.*list) {
      if (std::ranges::count(this->*list, machine) == 0) add(this->*list, machine);
    }
  }
}

std::vector<std::byte> encode(const Datagram& datagram) { return write(datagram); }
std::vector<std::byte> encode(const WorldReport& report) { return write(report); }

std::vector<std::byte> encode(const Recap& recap) {
  Writer writer;
  writer(kRecapMark);
  fields(writer, recap);
  return writer.take();
}

std::optional<Recap> decode_recap(Bytes bytes) {
  if (wire::take<std::uint8_t>(bytes) != kRecapMark) return std::nullopt;
  Reader reader(bytes);
  Recap recap;
  fields(reader, recap);
  return reader.read_exactly() ? std::optional(std::move(recap)) : std::nullopt;
}

bool add_to_bundle(std::vector<std::byte>& bundle, Bytes datagram) {
  Writer writer;
  if (bundle.empty()) writer(kBundleMark);
  writer(datagram);
  const std::vector<std::byte> more = writer.take();
  if (!bundle.empty() && bundle.size() + more.size() > kLargestPayload) return false;
  bundle.insert(bundle.end(), more.begin(), more.end());
  return true;
}

std::vector<Bytes> split_bundle(Bytes payload) {
  std::vector<Bytes> parts;
  if (wire::take<std::uint8_t>(payload) != kBundleMark) return parts;
  for (auto size = wire::take<Count>(payload); size && *size <= payload.size();
       size = wire::take<Count>(payload)) {
    parts.push_back(payload.first(*size));
    payload = payload.subspan(*size);
  }
  return parts;
}

std::optional<Datagram> decode(Bytes bytes, const Directory& directory) {
  return read<Datagram>(bytes, directory);
}

std::optional<WorldReport> decode_report(Bytes bytes, const Directory& directory) {
  return read<WorldReport>(bytes, directory);
}

}  // namespace tidelock::protocol::cluster
