// The halo exchange: each rank locks its neighbours' windows, and puts a strip for each field.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "group.hpp"
#include "model/tile.hpp"
#include "recovery/repair.hpp"
#include "report/figures.hpp"

namespace ensemble {

class Halo {
 public:
  // These two are collective over the group.
  Halo(const Options& options, const Coast& coast, const Group& group, Tally& tally);
  ~Halo();
  Halo(const Halo&) = delete;
  Halo& operator=(const Halo&) = delete;

  // Returns this rank's tile of the member. The whole group must be through with the last one.
  int begin(int member);
  // Returns with this step's strips saved, or with late unlocks only the last step's. Until a
  // step's are, this rank must not wait for the whole group, since a neighbour may need them
  // written again.
  void send(const Tile& tile, int step);
  void receive(Tile& tile);
  bool unlocks_late() const { return unlocks_late_; }
  void end() { collect(mail()); }  // after a member's last step

 private:
  // It leads each strip. Zeros mean that none has been written, or that a repair has erased it.
  struct Stamp {
    std::int64_t member_plus_one;
    std::int64_t step;
  };
  static constexpr std::size_t kStampDoubles = sizeof(Stamp) / sizeof(double);
  static constexpr int kSideCount = std::size(kSides);

  struct Neighbour {
    Side side;
    int rank;
  };
  // A window, and this rank's latest epochs there.
  struct Mail {
    Window window;
    char* base = nullptr;
    MPI_Count writes_seen = 0;
    std::array<std::vector<std::vector<double>>, kSideCount> strips;  // by side and field
    int first_field = 0;
    int end_field = 0;  // the same, unless epochs are open
    double started = 0;
    std::array<int, kSideCount> errors{};
  };

  Mail& mail() { return mails_[unlocks_late_ ? stamp_.step % 2 : 0]; }
  void open(Mail& mail, std::size_t bytes, MPI_Info info);
  std::size_t slot(int side, int field) const {
    return stamp_.step % 2 * odd_start_ + side * offsets_.back() + offsets_[field];
  }
  void put(const Mail& mail, const Neighbour& to) const;
  void post(Mail& mail);
  bool has_failed(const Mail& mail) const;
  void confirm(Mail& mail);
  void collect(Mail& mail);
  bool find_late();
  void await(Mail& mail, std::span<const int> origins);

  const Options& options_;
  const Group& group_;
  Tally& tally_;
  const Tiling tiling_;
  const int fields_;
  std::vector<std::size_t> offsets_{0};  // of each field's strip among a side's, and of their end
  std::array<Mail, 2> mails_;
  bool unlocks_late_ = false;
  std::size_t odd_start_ = 0;  // of the odd steps' strips, if they share the even steps' window
  std::vector<Neighbour> neighbours_;
  Stamp stamp_{};
  std::vector<int> late_;
};

}  // namespace ensemble
