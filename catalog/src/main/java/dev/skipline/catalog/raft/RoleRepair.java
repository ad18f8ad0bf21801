package dev.skipline.catalog.raft;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/**
 * Makes a Ratis server a follower from states that it never leaves without a leader. Ratis has no
 * public method for that, and a restart would lose the {@link RecoveryFloor}.
 */
final class RoleRepair {
  private RoleRepair() {}

  /** An exception, such as a failed write of the term, ends a candidate's election thread. */
  static void resetFailedCandidate(RaftServer.Division division) throws IOException {
    if (division.getInfo().isCandidate()) {
      // Ratis changes roles under this lock.
      synchronized (division) {
        if (division.getInfo().isCandidate()
            && division.getInfo().isAlive()
            && hasElectionEnded(division)) {
          invokeMethod(
              division,
              "changeToFollowerAndPersistMetadata",
              division.getInfo().getCurrentTerm(),
              false,
              "failed election");
        }
      }
    }
  }

  /** A server that starts outside its stored configuration refuses all vote requests. */
  static void enableVoting(RaftServer.Division division) throws IOException {
    synchronized (division) {
      if (division.getInfo().getLifeCycleState() == LifeCycle.State.STARTING) {
        invokeMethod(division, "startAsPeer", RaftPeerRole.FOLLOWER);
      }
    }
  }

  private static boolean hasElectionEnded(RaftServer.Division division) throws IOException {
    Object role = requireNonNull(invokeMethod(division, "getRole"));
    try {
      Field field = role.getClass().getDeclaredField("leaderElection");
      field.setAccessible(true);
      Object election = ((AtomicReference<?>) field.get(role)).get();
      return election != null
          && invokeMethod(election, "getCurrentState") instanceof LifeCycle.State state
          && state.isClosingOrClosed();
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError("this version of Ratis has no field leaderElection", failure);
    }
  }

  private static @Nullable Object invokeMethod(Object target, String name, Object... arguments)
      throws IOException {
    try {
      Method method =
          Arrays.stream(target.getClass().getDeclaredMethods())
              .filter(candidate -> candidate.getName().equals(name))
              .findFirst()
              .orElseThrow(NoSuchMethodException::new);
      method.setAccessible(true);
      return method.invoke(target, arguments);
    } catch (InvocationTargetException failure) {
      throw new IOException("the Ratis method " + name + " failed", failure);
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError("this version of Ratis has no method " + name, failure);
    }
  }
}
