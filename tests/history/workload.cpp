// Runs random epochs under uneven load, and writes each call and result to <folder>/<rank>.jsonl.
// Settings: folder=, seconds=, rate= (epochs a second for each rank), bulk= (cells), window=,
// seed=.
//
// A batch is the operations between two flushes. Each starts by adding its own mark to the target's
// ticket cell, which gives the order of batches without any clock, and by writing one byte whose
// offset names it, so that a report shows which batch it describes. record.py reads the result.
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <random>

#include "harness/window.hpp"

using namespace test;
using nlohmann::json;

namespace {

// The window, in cells. A batch reads one half of the data and writes to the other.
constexpr int kTicket = 0;
constexpr int kData = 2;
constexpr int kHalf = 8;
constexpr int kSums = kData + 2 * kHalf;  // the only cells that shared holders add to
constexpr int kSumCount = 3;
constexpr int kNames = 32;
constexpr int kNameCells = 1 << 17;
constexpr int kBulk = kNames + kNameCells + 1;
constexpr Cell kUnread = -1;

// Each line is in the kernel before the call that it announces, so it outlives the process.
class Log {
 public:
  Log() {
    const std::string path = option("folder", ".") + "/" + std::to_string(me) + ".jsonl";
    file_ = open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC, 0644);
    CHECK_MSG(file_ >= 0, "cannot write %s", path.c_str());
  }
  void write(const char* event, json fields = json::object()) const {
    fields["is"] = event;
    fields["us"] = static_cast<std::int64_t>(wall_clock() * 1e6);
    const std::string line = fields.dump() + "\n";
    CHECK_EQ(::write(file_, line.data(), line.size()), line.size());
  }

 private:
  int file_ = -1;
};

struct Batch {
  Cell mark = 0;
  Cell value = 0;
  int read_half = 0;
  std::vector<std::pair<std::string, int>> writes;  // how, and the first cell
  bool read_sums = false;
  bool read_bulk = false;
  Cell ticket = kUnread;
  std::vector<Cell> data = std::vector<Cell>(kHalf, kUnread);
  std::vector<Cell> sums = std::vector<Cell>(kSumCount, kUnread);
  std::deque<Cell> fetched;
};

class Workload {
 public:
  Workload() {
    MPI_Type_vector(2, 1, 2, MPI_INT64_T, &strided_);
    MPI_Type_commit(&strided_);
    log_.write(
        "start",
        {{"ranks", ranks}, {"machine", machine_name()}, {"pid", getpid()}, {"bulk", bulk_.size()}});
  }

  void run() {
    const double end = now() + number("seconds", 10);
    const double rate = number("rate", 200) * (me % 3 == 0 ? 2 : 0.5);
    while (now() < end) {
      const int burst = 1 + below(20);
      for (int i = 0; i < burst && now() < end; ++i) {
        // Half of all epochs go to two hot ranks, and a quarter to a neighbour.
        const int hot = below(2) * (ranks / 2);
        const int target = chance(50) ? hot : chance(50) ? (me ^ 1) % ranks : below(ranks);
        if (now() > avoid_until_[target]) epoch(target);
      }
      sleep_for(burst / rate);
    }
    log_.write("end", {{"failed", window_.failed()}});
    MPI_Type_free(&strided_);
  }

 private:
  int below(int limit) { return static_cast<int>(random_() % limit); }
  bool chance(int percent) { return below(100) < percent; }
  MPI_Aint at(int cell) const { return window_.at(target_, cell * kCell); }

  void epoch(int target) {
    target_ = target;
    kind_ = chance(70) ? "exclusive" : chance(70) ? "shared" : "all";
    log_.write("lock", {{"target", target}, {"kind", kind_}});
    error_ = kind_ == "all"
                 ? error_class_of(MPI_Win_lock_all(0, window_.win))
                 : window_.lock(target, exclusive() ? MPI_LOCK_EXCLUSIVE : MPI_LOCK_SHARED);
    if (error_ == MPI_SUCCESS) {
      const bool counts = chance(told_[target] ? 80 : 10);
      const bool reported = counts && count();
      const bool repairs = reported && exclusive() && chance(50);
      const int batches = chance(60) ? 1 : 2 + below(2);
      bool open = true;
      for (int i = 1; i <= batches && error_ == MPI_SUCCESS; ++i) {
        open = i < batches || repairs || chance(20);
        run_batch(!open ? "unlock" : i == batches && repairs ? "repair" : "flush", reported);
        if (open && chance(5)) sleep_for(0.001 * below(5));
      }
      if (open) complete("unlock");
    }
    log_.write("closed", {{"error", error_}});
    told_[target] = error_ == MPIX_ERR_LOCK_RECLAIMED;
    if (error_ == MPIX_ERR_PROC_FAILED) CHECK_EQ(std::ranges::count(window_.failed(), target), 1);
    if (error_ != MPI_SUCCESS && !told_[target]) avoid_until_[target] = now() + 1;
  }

  bool exclusive() const { return kind_ == "exclusive"; }

  // Returns whether there are reports.
  bool count() {
    std::vector<Report> reports;
    const int error = window_.try_reports(target_, &reports);
    json listed = json::array();
    for (const Report& report : reports) {
      json ranges = json::array();
      for (const Range& range : report.ranges)
        ranges.push_back({range.offset, range.length, range.flags});
      listed.push_back({report.origin, report.cause, ranges});
    }
    log_.write("count", {{"error", error}, {"reports", listed}});
    return !reports.empty();
  }

  // Once an epoch has had an error, every call in it must return that one. Only being expelled,
  // which the checker judges by the first error, may change it.
  void note(int code) {
    if (error_ == MPI_SUCCESS) error_ = error_class_of(code);
    CHECK_MSG((code == MPI_SUCCESS) == (error_ == MPI_SUCCESS), "success after error %d", error_);
  }

  void complete(const std::string& by) {
    const bool all = kind_ == "all";
    if (by == "repair") return note(MPIX_Win_repaired(window_.win, target_));
    if (by == "flush") return note(all ? MPI_Win_flush_all(window_.win) : window_.flush(target_));
    if (!all) return note(window_.unlock(target_));
    MPI_Win_unlock_all(window_.win);  // speaks only of targets used since the last flush_all
    note(window_.target_error(target_));
  }

  Batch plan(bool thorough) {
    Batch batch;
    batch.mark = static_cast<Cell>(random_() << 24 | 1);
    batch.value = 1 + below(1000000);
    batch.read_half = below(2);
    if (exclusive()) {
      // Writes start four cells apart, so none overlaps another.
      const char* kinds[] = {"put", "strided", "add", "replace", "swap", "mismatch"};
      const int first = kData + (1 - batch.read_half) * kHalf + below(2);
      for (int i = below(3); i < 2; ++i) batch.writes.emplace_back(kinds[below(6)], first + 4 * i);
      batch.read_sums = thorough || chance(50);
      batch.read_bulk = thorough || chance(1);
    }
    if (!batch.read_sums && chance(70)) batch.writes.emplace_back("add", kSums + below(kSumCount));
    if (!batch.read_bulk && chance(2)) batch.writes.emplace_back("bulk", kBulk);
    return batch;
  }

  void issue_write(Batch& batch, const std::string& how, int cell, const Cell* twice) {
    static const Cell impossible = -2;
    const MPI_Win win = window_.win;
    const MPI_Datatype type = MPI_INT64_T;
    const int cells = static_cast<int>(bulk_.size());
    Cell* fetched = &batch.fetched.emplace_back();
    if (how == "put") note(MPI_Put(twice, 2, type, target_, at(cell), 2, type, win));
    if (how == "strided") note(MPI_Put(twice, 2, type, target_, at(cell), 1, strided_, win));
    if (how == "add")
      note(MPI_Accumulate(twice, 1, type, target_, at(cell), 1, type, MPI_SUM, win));
    if (how == "replace") {
      note(MPI_Accumulate(twice, 2, type, target_, at(cell), 1, strided_, MPI_REPLACE, win));
    }
    if (how == "swap")
      note(MPI_Fetch_and_op(twice, fetched, type, target_, at(cell), MPI_REPLACE, win));
    if (how == "mismatch") {
      note(MPI_Compare_and_swap(twice, &impossible, fetched, type, target_, at(cell), win));
    }
    if (how == "bulk") {
      note(MPI_Accumulate(bulk_addend_.data(), cells, type, target_, at(cell), cells, type, MPI_SUM,
                          win));
    }
  }

  void issue_read(std::vector<Cell>& into, int cell) {
    const int cells = static_cast<int>(into.size());
    note(MPI_Get(into.data(), cells, MPI_INT64_T, target_, at(cell), cells, MPI_INT64_T,
                 window_.win));
  }

  void run_batch(const std::string& by, bool thorough) {
    Batch batch = plan(thorough);
    const Cell twice[2] = {batch.value, batch.value};
    const int name = 2 * (serial_++ % (kNameCells * kCell / 2));
    log_.write("batch", {{"mark", batch.mark},
                         {"name", name},
                         {"value", batch.value},
                         {"writes", batch.writes},
                         {"by", by}});
    note(MPI_Fetch_and_op(&batch.mark, &batch.ticket, MPI_INT64_T, target_, at(kTicket), MPI_SUM,
                          window_.win));
    note(MPI_Accumulate(twice, 1, MPI_BYTE, target_, at(kNames) + name, 1, MPI_BYTE, MPI_REPLACE,
                        window_.win));
    issue_read(batch.data, kData + batch.read_half * kHalf);
    if (batch.read_sums) issue_read(batch.sums, kSums);
    if (batch.read_bulk) issue_read(bulk_, kBulk);
    for (const auto& [how, cell] : batch.writes) {
      issue_write(batch, how, cell, twice);
      if (chance(3)) sleep_for(0.001 * below(8));
    }
    complete(by);
    json result = {{"error", error_}, {"ticket", batch.ticket}};
    result["reads"] = {{kData + batch.read_half * kHalf, batch.data}};
    if (batch.read_sums) result["reads"].push_back({kSums, batch.sums});
    if (batch.read_bulk && error_ == MPI_SUCCESS)
      result["reads"].push_back({kBulk, {bulk_digest()}});
    log_.write("result", result);
  }

  // Adding v to cells [a, b) adds v * (b * b - a * a), so the checker can treat this as one cell.
  Cell bulk_digest() const {
    std::uint64_t digest = 0;
    for (std::uint64_t i = 0; i < bulk_.size(); ++i) digest += bulk_[i] * (2 * i + 1);
    return static_cast<Cell>(digest);
  }

  Log log_;
  std::mt19937_64 random_{static_cast<std::uint64_t>(number("seed", 1)) * 1000003 + me};
  std::vector<Cell> bulk_ = std::vector<Cell>(static_cast<std::size_t>(number("bulk", 1 << 18)));
  const std::vector<Cell> bulk_addend_ = std::vector<Cell>(bulk_.size(), 0x0001010101010101);
  Window window_{(kBulk + static_cast<MPI_Aint>(bulk_.size())) * kCell};
  MPI_Datatype strided_ = MPI_DATATYPE_NULL;
  std::vector<double> avoid_until_ = std::vector<double>(ranks);
  std::vector<bool> told_ = std::vector<bool>(ranks);
  int serial_ = 0;

  // The open epoch.
  int target_ = 0;
  std::string kind_;
  int error_ = MPI_SUCCESS;
};

}  // namespace

int main(int argc, char** argv) {
  join_job(argc, argv);
  {
    Workload workload;
    announce_ready();
    workload.run();
  }
  CHECK_MPI(MPI_Finalize());
}
