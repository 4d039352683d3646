// Reads a target's reports and the lanes that they concern, under its exclusive lock.
#pragma once

#include <set>

#include "audit/programs/lane.hpp"
#include "audit/report.hpp"

namespace audit {

class Census {
 public:
  Census(const Field& field, int target) : field_(field), target_(target) {}

  // A closing census covers every lane, and the total.
  int take(Notes& notes, bool closing) {
    int error = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target_, 0, field_.win);
    if (error == MPIX_ERR_LOCK_RECLAIMED) {
      error = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target_, 0, field_.win);
    }
    if (error) return error;
    int count = 0;
    error = MPIX_Win_reclaim_count(field_.win, target_, &count);
    for (int report = 0; report < count && !error; report++) mark(report);
    for (Word lane = 0; closing && lane < field_.lanes(); lane++) flags_[lane];
    if (!error) error = read();
    if (!error && (count || closing)) note(notes, closing);
    if (!error && count && !field_.keeps_reports_open()) {
      error = MPIX_Win_repaired(field_.win, target_);
    }
    keep_first(error, MPI_Win_unlock(target_, field_.win));
    return error;
  }

 private:
  static constexpr uint8_t kUnreported = 255;

  void mark(int report) {
    std::vector<Word> words;
    const Word origin = describe(field_.win, target_, report, words);
    const Word size = field_.shapes.lane_words(), first = origin * field_.threads;
    for (Word lane = first; lane < first + field_.threads; lane++) {
      flags_[lane].resize(size, kUnreported);
    }
    reports_.insert(reports_.end(), {Word(field_.members[origin]), words[1]});
    for (size_t i = 3; i < words.size(); i += 3) {
      const Word start = words[i] - field_.at(target_, 0), end = start + words[i + 1];
      const Word flags = words[i + 2];
      strays_ += start % 8 || end % 8 || start >= end || end > 8 * field_.words();
      for (Word word = std::max<Word>(start / 8, 2); word < std::min(end / 8, field_.words());
           word++) {
        const Word lane = (word - 2) / size;
        if (lane - first < Word(field_.threads)) {
          flags_[lane][(word - 2) % size] = static_cast<uint8_t>(flags);
        } else {
          strays_ += !(flags & MPIX_RANGE_DIRECT);
        }
      }
    }
  }

  int read() {
    const auto get = [&](Word* into, Word word, int count) {
      return MPI_Get(into, count, MPI_UINT64_T, target_, field_.at(target_, word), count,
                     MPI_UINT64_T, field_.win);
    };
    const int size = static_cast<int>(field_.shapes.lane_words());
    int error = get(&total_, kTotal, 1);
    for (const auto& [lane, flags] : flags_) {
      contents_[lane].assign(size, kNothing);
      keep_first(error, get(contents_[lane].data(), field_.start_of(lane), size));
    }
    keep_first(error, MPI_Win_flush(target_, field_.win));
    return error;
  }

  // The details are each report's origin and cause, and then for each lane in use its writer,
  // number, count, gaps and runs of (end, round, flags), in the order of its shape.
  void note(Notes& notes, bool closing) {
    std::vector<Word> details = reports_;
    for (auto& [lane, words] : contents_) {
      std::vector<uint8_t>& flags = flags_[lane];
      if (flags.empty() && std::ranges::count(words, 0) == std::ssize(words)) continue;
      flags.resize(words.size(), kUnreported);
      std::vector<Word> runs;
      for (int i = 0; i < field_.shapes.words; i++) {
        const Word at = 1 + field_.shapes.offset(field_.shape_of(lane), i);
        const Word round = round_of(field_.key(target_, lane), i, std::exchange(words[at], 0));
        const Word flag = std::exchange(flags[at], kUnreported);
        if (runs.empty() || runs.end()[-2] != round || runs.back() != flag) {
          runs.insert(runs.end(), {0, round, flag});
        }
        runs.end()[-3] = i + 1;
      }
      Word gaps = 0;
      for (size_t at = 1; at < words.size(); at++) {
        gaps |= words[at];
        strays_ += !(flags[at] & MPIX_RANGE_DIRECT);  // a bit that kUnreported has too
      }
      details.insert(details.end(), {Word(field_.members[lane / field_.threads]), lane, words[0],
                                     gaps, runs.size() / 3});
      details.insert(details.end(), runs.begin(), runs.end());
    }
    notes.add(kCensus,
              {Word(field_.index), Word(field_.members[target_]), closing, total_, strays_,
               reports_.size() / 2},
              details);
  }

  const Field& field_;
  int target_;
  Word total_ = kNothing, strays_ = 0;  // reported words that their origin never writes
  std::vector<Word> reports_;
  std::map<Word, std::vector<uint8_t>> flags_;
  std::map<Word, std::vector<Word>> contents_;
};

}  // namespace audit
