# Build it in an unpacked release: docker build -f deploy/Dockerfile -t cutwatch .
FROM eclipse-temurin:17-jdk-noble

COPY bin /opt/cutwatch/bin
COPY lib /opt/cutwatch/lib
RUN /opt/cutwatch/bin/speed-up && install -d -o 1000 -g 1000 /var/lib/cutwatch

ENV PATH=/opt/cutwatch/bin:$PATH
USER 1000:1000
EXPOSE 7400-7404
ENTRYPOINT ["cutwatch"]
CMD ["--help"]
