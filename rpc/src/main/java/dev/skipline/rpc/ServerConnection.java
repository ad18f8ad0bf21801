package dev.skipline.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.skipline.core.codec.EncodedMessage;
import dev.skipline.core.codec.MessagePrefix;
import dev.skipline.core.codec.RecordCodec;
import dev.skipline.core.error.FatalErrors;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.task.SemanticsVersion;
import dev.skipline.core.task.TaskContext;
import dev.skipline.core.task.TaskUsage;
import dev.skipline.core.task.WorkloadGroup;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The calls that one client has open on an {@link RpcServer}; its state is confined to its event
 * loop. It never stops reading, so cancels, pings and pulls get through on a node without memory.
 */
final class ServerConnection extends FrameHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServerConnection.class);
  private static final long USAGE_INTERVAL_MILLIS = 250;

  /** Ends every task, so it is created once: its stack trace would cost more than a short call. */
  private final SqlException endReason =
      new SqlException(SqlState.QUERY_CANCELED, "the call was canceled");

  private final RpcServer server;
  private final TaskAdmission admission;
  private final EventLoops eventLoops;
  private final Channel channel;
  private final Map<Long, Call> calls = new HashMap<>();

  /** By call ID, for a CANCEL frame that crosses the response. */
  private final Cache<Long, Cancellation> responseLosses =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .expireAfterWrite(Duration.ofSeconds(30))
          .build();

  /** Call IDs ascend, so a request with no call and at most this ID belongs to an ended task. */
  private long lastTaskId;

  private boolean isVersionChecked;
  private boolean acceptsUsageReports;
  private boolean isUsageReportScheduled;
  private @Nullable String versionMismatch;
  private volatile String callerIncarnationId = "";

  /** The caller's latest protocol version. */
  private volatile int callerVersion;

  ServerConnection(
      RpcServer server, TaskAdmission admission, EventLoops eventLoops, Channel channel) {
    this.server = server;
    this.admission = admission;
    this.eventLoops = eventLoops;
    this.channel = channel;
    writer.start(channel);
  }

  /** A call from its first frame until its response has left. */
  final class Call {
    private final long id;

    /** Completes when the call ends, for whatever reason. */
    private final CompletableFuture<Empty> end = new CompletableFuture<>();

    private volatile @Nullable NodeTask task;
    private boolean hasTaskHeader;
    private boolean hasResponse;
    private TaskUsage reportedUsage = TaskUsage.NONE;

    private Call(long id) {
      this.id = id;
    }

    CompletionStage<?> getEnd() {
      return end;
    }

    NodeTask getTask() {
      return requireNonNull(task, "the request has no task context");
    }

    /** Ends this call when {@code newTask} is canceled, and the reverse. Any thread may call it. */
    void attachTask(NodeTask newTask) {
      task = newTask;
      newTask
          .getCancellation()
          .addListener(reason -> {
            if (!end.isDone()) {
              runInEventLoop(() -> sendFailure(this, reason));
            }
          });
      runAtEnd(() -> {
        newTask.getCancellation().cancel(endReason);
        newTask.close();
      });
    }

    private void runAtEnd(Runnable action) {
      var _ = end.thenRun(action);
    }
  }

  @Override
  void handleFrame(Channel source, Frame frame) {
    if (!isVersionChecked) {
      isVersionChecked = true;
      versionMismatch = server.getProtocolVersion().findMismatch(frame);
      callerVersion = ProtocolVersion.decodeVersions(frame).latest();
      acceptsUsageReports = callerVersion >= Frame.USAGE_VERSION;
      if (frame.type() == Frame.HELLO) {
        answerHello(TrafficClass.fromHello(frame));
        return;
      }
    }
    if (frame.type() == Frame.INCARNATION) {
      callerIncarnationId = UTF_8.decode(frame.payload()).toString();
      return;
    }
    if (frame.type() == Frame.CANCEL) {
      Call call = calls.get(frame.callId());
      if (call != null && !writer.dropFrames(call.id)) {
        queueUsageReport(call);
        writer.writeFrames();
        endCall(call);
      }
      reportResponseLoss(frame.callId(), call == null ? null : call.task);
      return;
    }
    Call call = findCall(frame.type(), frame.callId());
    if (call == null) {
      return;
    }
    if (versionMismatch != null) {
      sendFailure(call, new SqlException(SqlState.CLUSTER_UNAVAILABLE, versionMismatch));
    } else if (frame.type() == Frame.TASK) {
      call.hasTaskHeader = true;
      runGuarded(
          call, () -> admitTask(call, RecordCodec.decode(Frame.TaskHeader.class, frame.payload())));
    } else {
      runGuarded(
          call,
          () ->
              runDecoder(
                  frame,
                  () ->
                      runGuarded(
                          call,
                          () -> startCall(call, frame, server.getRegistration(frame.type())))));
    }
  }

  /** Returns the call of a frame, or null for the request of a task that has ended. */
  private @Nullable Call findCall(int frameType, long callId) {
    return frameType != Frame.TASK && server.isTask(frameType) && callId <= lastTaskId
        ? calls.get(callId)
        : calls.computeIfAbsent(callId, Call::new);
  }

  @Override
  boolean beginLargeFrame(int type, long callId) {
    return findCall(type, callId) != null;
  }

  @Override
  boolean isExpected(long callId) {
    return calls.containsKey(callId);
  }

  /**
   * A connection first moves to the event loops of its class, so that queries do not wait for its
   * encryption. It is idle meanwhile, since the client sends nothing before the answer.
   */
  private void answerHello(TrafficClass trafficClass) {
    Frame hello = Frame.createHello(server.getProtocolVersion(), trafficClass);
    if (trafficClass == TrafficClass.QUERY) {
      writer.addFrame(hello);
      return;
    }
    channel
        .deregister()
        .addListener(_ ->
            eventLoops
                .getGroup(trafficClass)
                .register(channel)
                .addListener(_ -> writer.addFrame(hello)));
  }

  private void admitTask(Call call, Frame.TaskHeader header) {
    lastTaskId = call.id;
    TaskContext context = header.context();
    if (context.isExpiredAfter(0)) {
      throw createDeadlineError();
    }
    NodeTask task = admission.createTask(context);
    call.attachTask(task);
    scheduleUsageReports();
    if (context.remainingMillis() != TaskContext.NO_DEADLINE) {
      var timer =
          channel
              .eventLoop()
              .schedule(
                  () -> task.getCancellation().cancel(createDeadlineError()),
                  context.remainingMillis(),
                  TimeUnit.MILLISECONDS);
      call.runAtEnd(() -> timer.cancel(false));
    }
    if (!header.isLarge()) {
      MemoryBudget reserveShare = admission.admitSmallRequest(task, header.requestBytes());
      if (reserveShare != null) {
        call.runAtEnd(reserveShare::close);
      }
      return;
    }
    var _ =
        admission
            .admitLargeRequest(task, header.requestBytes())
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure != null) {
                    sendFailure(call, failure);
                  } else if (!call.end.isDone()) {
                    task.recordActivity();
                    writer.addFrame(Frame.createEmpty(Frame.PROCEED, call.id));
                  }
                },
                channel.eventLoop());
  }

  /** One timer serves all tasks of the connection, so a short task schedules nothing. */
  private void scheduleUsageReports() {
    if (acceptsUsageReports && !isUsageReportScheduled && !calls.isEmpty()) {
      isUsageReportScheduled = true;
      var _ =
          channel
              .eventLoop()
              .schedule(this::sendUsageReports, USAGE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void sendUsageReports() {
    isUsageReportScheduled = false;
    if (channel.isWritable()) {
      calls.values().forEach(this::queueUsageReport);
      writer.writeFrames();
    }
    scheduleUsageReports();
  }

  /** The report leaves with the next frame that the writer sends. */
  private void queueUsageReport(Call call) {
    if (!acceptsUsageReports || !call.hasTaskHeader || call.hasResponse || call.task == null) {
      return;
    }
    TaskUsage usage = call.getTask().getAccount().getUsage();
    if (!usage.equals(call.reportedUsage)) {
      call.reportedUsage = usage;
      var report = new Frame.UsageReport(call.id, usage);
      writer.addLeadingFrame(
          new Frame(Frame.USAGE, 0, RecordCodec.encode(Frame.UsageReport.class, report)));
    }
  }

  private static SqlException createDeadlineError() {
    return new SqlException(
        SqlState.QUERY_CANCELED, "canceling statement due to statement timeout");
  }

  private <Q, R> void startCall(Call call, Frame frame, RpcServer.Registration<Q, R> registration) {
    RpcMethod<Q, R> method = registration.method();
    if (call.end.isDone()) {
      return;
    }
    server.checkCallerVersion(method, callerVersion);
    server.checkIncarnation(method, callerIncarnationId);
    if (registration.isTask() && !call.hasTaskHeader) {
      // The caller's release sends this method without a task context.
      call.attachTask(
          admission.createTask(
              new TaskContext(
                  ThreadLocalRandom.current().nextLong(),
                  WorkloadGroup.DEFAULT,
                  TaskContext.NO_DEADLINE,
                  SemanticsVersion.CURRENT)));
    }
    if (call.task != null) {
      call.getTask().setRunning(true);
    }
    Q request =
        call.hasTaskHeader
            ? MessagePrefix.decodeMessage(method.requestType(), frame.payload())
            : RecordCodec.decode(method.requestType(), frame.payload());
    CompletableFuture<R> result = registration.handler().apply(request, call);
    call.runAtEnd(() -> result.cancel(false));
    var _ =
        result
            .thenAccept(response -> {
              EncodedMessage encoded = RecordCodec.encodeMessage(method.responseType(), response);
              chargeResponse(call, encoded.byteCount());
              runInEventLoop(() -> sendResponse(call, encoded));
            })
            .exceptionally(failure -> {
              runInEventLoop(() -> sendFailure(call, failure));
              return null;
            });
  }

  /** Replaces all that the call's task holds by its encoded response. */
  private void chargeResponse(Call call, long byteCount) {
    NodeTask task = call.task;
    if (task == null) {
      return;
    }
    task.setRunning(false);
    long missingBytes = byteCount - task.getMemory().getReservedBytes();
    if (missingBytes <= 0) {
      task.getMemory().releaseBytes(-missingBytes);
    } else if (!task.reserveIfFree(missingBytes)
        && call.hasTaskHeader
        && byteCount > Frame.MAX_INLINE_BYTES) {
      // A pull is sent regardless: it is at most a copy of a result that is charged.
      throw admission.createOverloadError(byteCount);
    }
  }

  private void sendResponse(Call call, EncodedMessage response) {
    if (!call.end.isDone()) {
      queueUsageReport(call);
      call.hasResponse = true;
      NodeTask task = call.task;
      if (task != null && task.hasResponseLossListener()) {
        responseLosses.put(call.id, task.getResponseLoss());
      }
      writer.addFrame(Frame.RESPONSE, call.id, response, () -> endCall(call));
    }
  }

  /** Does nothing if the call has ended or its response has begun to leave. */
  private void sendFailure(Call call, Throwable failure) {
    if (call.end.isDone() || (call.hasResponse && !writer.dropFrames(call.id))) {
      return;
    }
    // Work that its cancellation has interrupted may fail in any way.
    NodeTask task = call.task;
    SqlException error = SqlException.from(failure);
    try {
      if (task != null && !call.hasResponse) {
        task.getCancellation().throwIfCanceled();
      }
    } catch (SqlException reason) {
      error = reason;
    }
    queueUsageReport(call);
    endCall(call);
    reportResponseLoss(call.id, task);
    if (error.getState() == SqlState.INTERNAL_ERROR) {
      LOGGER.error("RPC handler failed", failure);
    }
    writer.addFrame(
        new Frame(
            Frame.FAILURE,
            call.id,
            RecordCodec.encode(
                Frame.Failure.class, new Frame.Failure(error.getState(), error.getMessage()))));
  }

  private void reportResponseLoss(long callId, @Nullable NodeTask task) {
    Cancellation loss = task == null ? responseLosses.getIfPresent(callId) : task.getResponseLoss();
    if (loss != null) {
      loss.cancel(endReason);
    }
  }

  private void endCall(Call call) {
    calls.remove(call.id);
    call.end.complete(Empty.INSTANCE);
  }

  private void runGuarded(Call call, Runnable step) {
    try {
      step.run();
    } catch (RuntimeException | Error failure) {
      FatalErrors.exitIfFatal(failure);
      runInEventLoop(() -> sendFailure(call, failure));
    }
  }

  private void runInEventLoop(Runnable action) {
    if (channel.eventLoop().inEventLoop()) {
      action.run();
      return;
    }
    try {
      channel.eventLoop().execute(action);
    } catch (RejectedExecutionException _) {
      // The server is closed, and has ended every call.
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    writer.close();
    List.copyOf(calls.values()).forEach(this::endCall);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    FatalErrors.exitIfFatal(failure);
    if (!(failure instanceof IOException)) {
      LOGGER.warn(
          "Closing RPC connection from {}: {}", channel.remoteAddress(), failure.toString());
    }
    var _ = context.close();
  }
}
