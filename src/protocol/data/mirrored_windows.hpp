// Runs a machine's mirrored windows under one mutex, which has the place of a server's in the order
// of locks. The data path knows them only as a handler of their records.
#pragma once

#include "protocol/data/data_path.hpp"
#include "protocol/mirror/placement.hpp"
#include "wire/mirror.hpp"

namespace tidelock::protocol {

class CheckpointStores;

namespace checkpoint {
class Disk;
}  // namespace checkpoint

class MirroredWindows {
 public:
  // Any thread may call these.
  class Control {
   public:
    virtual void checkpoint_event(const CheckpointEvent& event) = 0;
    virtual void placements_wished(const std::vector<mirror::Placement>& placements) = 0;
    virtual void fence_wanted(std::uint32_t view) = 0;  // as in mirror::Host::fence()

   protected:
    ~Control() = default;
  };

  // `disk` is null if the job has no checkpoint folder.
  MirroredWindows(DataPath& data, Control& control, CheckpointStores& stores,
                  checkpoint::Disk* disk);
  ~MirroredWindows();

  // Any thread may call this, and it never waits. It counts before any later record is taken.
  void placed(const mirror::Placement& placement, std::uint32_t view);
  void placements_lost();  // likewise, and in order with those
  // A rank's call, or its record for a window. Returns false if no rank may send it.
  bool from_rank(Turn& turn, const wire::Record& record);

  // The rest is for the control plane.
  void follow_placements(Turn& turn);  // even if no record comes
  void rank_changed(Turn& turn, Rank rank, wire::Condition condition);
  void machine_changed(Turn& turn, MachineId machine, MachineState state);
  void health_changed(Turn& turn, MachineId machine, const MachineHealth& health);
  void machine_joined(Turn& turn);
  void fenced(Turn& turn, std::uint32_t view);
  void tick(Turn& turn);
  bool is_drained(Turn& turn);
  void describe(Turn& turn, Snapshot& snapshot);
  // The bytes of each window of that use that this machine holds. The host's may have writes that
  // are not yet saved, and the others' may lack the latest that are.
  void for_each_copy(Turn& turn, wire::MirrorUse use,
                     const std::function<void(const mirror::Placement&, Bytes)>& visit);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tidelock::protocol
